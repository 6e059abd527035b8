#include "migration/restored_histories.h"

#include <google/protobuf/unknown_field_set.h>

namespace keylease::migration {

// They are in the field 8, which is now reserved. Each entry has the group and then its history.
std::map<uint32_t, v1::History> ReadRestoredHistories(const v1::RestoreRecord& record) {
  using google::protobuf::UnknownField;
  constexpr int kHistoriesFieldNumber = 8;
  std::map<uint32_t, v1::History> histories;
  const auto& fields = v1::RestoreRecord::GetReflection()->GetUnknownFields(record);
  for (int field_index = 0; field_index < fields.field_count(); ++field_index) {
    const UnknownField& field = fields.field(field_index);
    google::protobuf::UnknownFieldSet entry;
    if (field.number() != kHistoriesFieldNumber ||
        field.type() != UnknownField::TYPE_LENGTH_DELIMITED ||
        !entry.ParseFromString(field.length_delimited())) {
      continue;
    }
    uint32_t group_index = 0;
    for (int index = 0; index < entry.field_count(); ++index) {
      const UnknownField& value = entry.field(index);
      if (value.type() == UnknownField::TYPE_VARINT) group_index = value.varint();
      if (value.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
        histories[group_index].ParseFromString(value.length_delimited());
      }
    }
  }
  return histories;
}

}  // namespace keylease::migration
