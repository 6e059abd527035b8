#include "net/frames/message_splitter.h"

#include <vector>

namespace keylease {

bool SplitMessage(google::protobuf::Message& message, size_t max_bytes,
                  google::protobuf::Message& remainder) {
  size_t byte_count = message.ByteSizeLong();
  if (byte_count <= max_bytes) return false;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  bool is_split = false;
  for (const google::protobuf::FieldDescriptor* field : fields) {
    if (!field->is_repeated() || field->is_map() || field->message_type() == nullptr) continue;
    std::vector<google::protobuf::Message*> elements;
    while (byte_count > max_bytes && reflection.FieldSize(message, field) > 1) {
      byte_count -= elements.emplace_back(reflection.ReleaseLast(&message, field))->ByteSizeLong();
      is_split = true;
    }
    for (auto element = elements.rbegin(); element != elements.rend(); ++element) {
      reflection.AddAllocatedMessage(&remainder, field, *element);
    }
  }
  return is_split;
}

}  // namespace keylease
