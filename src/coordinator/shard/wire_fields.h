// Appends fields to a serialized protobuf message, which then parses as if they had been set.
#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/message_lite.h>

#include <array>
#include <string>

namespace keylease::coordinator {

// The size of a length-delimited field with `content_size` bytes, whose number is below 16.
inline size_t GetFieldSize(size_t content_size) {
  return 1 + google::protobuf::io::CodedOutputStream::VarintSize64(content_size) + content_size;
}

// Starts such a field. The caller appends its content.
inline void AppendFieldHeader(int field_number, size_t content_size, std::string& message) {
  constexpr int kLengthDelimitedType = 2;
  std::array<uint8_t, 11> header{static_cast<uint8_t>(field_number << 3 | kLengthDelimitedType)};
  uint8_t* const end =
      google::protobuf::io::CodedOutputStream::WriteVarint64ToArray(content_size, &header[1]);
  message.append(reinterpret_cast<const char*>(header.data()), end - header.data());
}

inline void AppendMessageField(int field_number, const google::protobuf::MessageLite& content,
                               std::string& message) {
  const size_t content_size = content.ByteSizeLong();
  AppendFieldHeader(field_number, content_size, message);
  const size_t offset = message.size();
  message.resize(offset + content_size);
  content.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&message[offset]));
}

}  // namespace keylease::coordinator
