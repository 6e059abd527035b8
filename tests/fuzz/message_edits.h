// Edits a protobuf message by its fields, because most edits of its bytes would not parse.
#pragma once

#include <google/protobuf/message.h>

#include <cmath>
#include <iterator>

#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {

// Small values, and those next to a power of two.
inline uint64_t ReadInteger(FuzzInput& input) {
  const uint8_t byte = input.ReadByte();
  if (byte < 64) return byte;
  return (uint64_t{2} << (byte % 64)) + byte / 64 - 2;
}

inline double ReadReal(FuzzInput& input) {
  constexpr double kValues[] = {0, -1, 0.5, 1e-300, 1e300, INFINITY, -INFINITY, NAN};
  const uint8_t byte = input.ReadByte();
  return byte < std::size(kValues) ? kValues[byte] : std::ldexp(1, byte - 128);
}

// Changes, appends or removes one value, at any depth.
inline void EditField(FuzzInput& input, google::protobuf::Message& message) {
  using Field = google::protobuf::FieldDescriptor;
  const auto& descriptor = *message.GetDescriptor();
  const auto& reflection = *message.GetReflection();
  const uint8_t action = input.ReadByte();
  // This also ends the recursion at the end of the input.
  if (action == 0 || descriptor.field_count() == 0) return;
  const Field* field = descriptor.field(input.ReadByte() % descriptor.field_count());
  const int size = field->is_repeated() ? reflection.FieldSize(message, field) : 0;
  if (action == 1) return reflection.ClearField(&message, field);
  if (action == 2 && size > 0) return reflection.RemoveLast(&message, field);
  // The index `size` appends.
  const int index = field->is_repeated() ? input.ReadByte() % (size + 1) : 0;
  const auto set_value = [&](auto set, auto set_repeated, auto add, const auto& value) {
    if (!field->is_repeated()) return (reflection.*set)(&message, field, value);
    if (index == size) return (reflection.*add)(&message, field, value);
    return (reflection.*set_repeated)(&message, field, index, value);
  };
  using Reflection = google::protobuf::Reflection;
#define KL_SET_VALUE(Type, value) \
  set_value(&Reflection::Set##Type, &Reflection::SetRepeated##Type, &Reflection::Add##Type, value)
  switch (field->cpp_type()) {
    case Field::CPPTYPE_INT32:
      return KL_SET_VALUE(Int32, static_cast<int32_t>(ReadInteger(input)));
    case Field::CPPTYPE_INT64:
      return KL_SET_VALUE(Int64, static_cast<int64_t>(ReadInteger(input)));
    case Field::CPPTYPE_UINT32:
      return KL_SET_VALUE(UInt32, static_cast<uint32_t>(ReadInteger(input)));
    case Field::CPPTYPE_UINT64:
      return KL_SET_VALUE(UInt64, ReadInteger(input));
    case Field::CPPTYPE_DOUBLE:
      return KL_SET_VALUE(Double, ReadReal(input));
    case Field::CPPTYPE_FLOAT:
      return KL_SET_VALUE(Float, static_cast<float>(ReadReal(input)));
    case Field::CPPTYPE_BOOL:
      return KL_SET_VALUE(Bool, input.ReadByte() % 2 == 1);
    case Field::CPPTYPE_ENUM:
      return KL_SET_VALUE(EnumValue, input.ReadByte() % 32);
    case Field::CPPTYPE_STRING: {
      std::string text;
      if (!field->is_repeated()) text = reflection.GetString(message, field);
      if (size > 0) text = reflection.GetRepeatedString(message, field, index % size);
      input.ApplyEdits(text);
      return KL_SET_VALUE(String, text);
    }
    case Field::CPPTYPE_MESSAGE:
      break;
  }
#undef KL_SET_VALUE
  if (!field->is_repeated()) return EditField(input, *reflection.MutableMessage(&message, field));
  if (index == size) {
    google::protobuf::Message* element = reflection.AddMessage(&message, field);
    if (size > 0 && action % 2 == 0)
      element->CopyFrom(reflection.GetRepeatedMessage(message, field, 0));
  }
  EditField(input, *reflection.MutableRepeatedMessage(&message, field, index));
}

inline void EditMessage(FuzzInput& input, google::protobuf::Message& message) {
  for (int count = input.ReadByte() % 8; count > 0; --count) EditField(input, message);
}

}  // namespace keylease::fuzz
