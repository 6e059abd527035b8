#include "client/records/cell_text.h"

#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>

namespace keylease::client {
namespace {

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

const utf8proc_uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

}  // namespace

bool IsValidUtf8(std::string_view text) {
  // Without a buffer, this only decodes `text`.
  return IsAscii(text) ||
         utf8proc_decompose(GetBytes(text), std::ssize(text), nullptr, 0, UTF8PROC_STABLE) >= 0;
}

std::string_view TrimCell(std::string_view text) {
  const auto is_graphic = [](char character) { return character > ' ' && character <= '~'; };
  if (text.empty() || (is_graphic(text.front()) && is_graphic(text.back()))) return text;
  size_t begin = text.size();
  size_t end = text.size();
  for (size_t offset = 0; offset < text.size();) {
    utf8proc_int32_t code_point = -1;
    const utf8proc_ssize_t size =
        utf8proc_iterate(GetBytes(text) + offset, std::ssize(text.substr(offset)), &code_point);
    const bool is_space = size > 0 && ((code_point >= '\t' && code_point <= '\r') ||
                                       utf8proc_category(code_point) == UTF8PROC_CATEGORY_ZS);
    if (!is_space) begin = std::min(begin, offset);
    offset += std::max<utf8proc_ssize_t>(size, 1);
    if (!is_space) end = offset;
  }
  return text.substr(begin, end - begin);
}

std::string NormalizeText(std::string_view text) {
  text = TrimCell(text);
  if (IsAscii(text)) return std::string(text);
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size =
      utf8proc_map(GetBytes(text), std::ssize(text), &bytes, UTF8PROC_COMPOSE);
  if (size < 0) return std::string(text);
  std::string normalized(reinterpret_cast<const char*>(bytes), size);
  std::free(bytes);
  return normalized;
}

std::string ConvertToLowerCase(std::string_view text) {
  utf8proc_uint8_t* bytes = nullptr;
  const utf8proc_ssize_t size = utf8proc_map_custom(
      GetBytes(text), std::ssize(text), &bytes, UTF8PROC_STABLE,
      [](utf8proc_int32_t code_point, void*) { return utf8proc_tolower(code_point); }, nullptr);
  if (size < 0) return std::string(text);
  std::string lower_case_text(reinterpret_cast<const char*>(bytes), size);
  std::free(bytes);
  return lower_case_text;
}

bool IsMissingValue(std::string_view cell) {
  constexpr std::string_view kTexts[] = {
      // The defaults of pandas.read_csv, which include those of R and Arrow.
      "", "NA", "N/A", "n/a", "#N/A", "#N/A N/A", "#NA", "<NA>", "NaN", "-NaN", "nan", "-nan",
      "1.#IND", "-1.#IND", "1.#QNAN", "-1.#QNAN", "NULL", "null", "None",
      // What pandas and databases write.
      "NaT", "\\N",
      // Excel's #N/A in other languages.
      "#NV", "#N/D", "#N/D!", "#N/B", "#I/T", "#SAKNAS!", "#PUUTTUU!", "#YOK", "#HIÁNYZIK",
      "#NENÍ_K_DISPOZICI", "#Δ/Υ", "#Н/Д"};
  return std::ranges::find(kTexts, TrimCell(cell)) != std::end(kTexts);
}

}  // namespace keylease::client
