#include "client/records/cell_text.h"

#include <utf8proc.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace keylease::client {
namespace {

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

const utf8proc_uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

using CodePoints = std::vector<utf8proc_int32_t>;

// Invalid UTF-8 gives no code point.
CodePoints DecodeText(std::string_view text, int options) {
  CodePoints code_points(text.size());
  while (true) {
    const utf8proc_ssize_t count =
        utf8proc_decompose(GetBytes(text), std::ssize(text), code_points.data(),
                           std::ssize(code_points), static_cast<utf8proc_option_t>(options));
    const bool is_complete = count <= std::ssize(code_points);
    code_points.resize(std::max<utf8proc_ssize_t>(count, 0));
    if (is_complete) return code_points;
  }
}

std::string EncodeText(const CodePoints& code_points) {
  std::string text;
  for (const utf8proc_int32_t code_point : code_points) {
    utf8proc_uint8_t bytes[4];
    text.append(bytes, bytes + utf8proc_encode_char(code_point, bytes));
  }
  return text;
}

bool IsLetterOrDigit(utf8proc_int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return (category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_LO) ||
         (category >= UTF8PROC_CATEGORY_ND && category <= UTF8PROC_CATEGORY_NO);
}

bool IsSeparator(utf8proc_int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  return code_point == '_' || code_point == '.' || category == UTF8PROC_CATEGORY_PD ||
         category == UTF8PROC_CATEGORY_ZS;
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

std::string FoldSpelling(std::string_view text) {
  CodePoints code_points =
      DecodeText(text, UTF8PROC_DECOMPOSE | UTF8PROC_COMPAT | UTF8PROC_CASEFOLD | UTF8PROC_IGNORE);
  // The combining diacritical marks. The marks of other blocks are vowels or change a letter.
  std::erase_if(code_points, [](utf8proc_int32_t code_point) {
    return code_point >= 0x300 && code_point <= 0x36f;
  });
  return std::string(TrimCell(EncodeText(code_points)));
}

std::string RemoveInnerSeparators(std::string_view text) {
  const CodePoints code_points = DecodeText(text, 0);
  CodePoints kept;
  for (auto begin = code_points.begin(); begin != code_points.end();) {
    const auto end = std::find_if_not(begin, code_points.end(), IsSeparator);
    const bool is_last = end == code_points.end();
    if (is_last || kept.empty() || !IsLetterOrDigit(kept.back()) || !IsLetterOrDigit(*end)) {
      kept.insert(kept.end(), begin, end);
    }
    if (is_last) break;
    kept.push_back(*end);
    begin = end + 1;
  }
  return EncodeText(kept);
}

bool HasLetterOrDigit(std::string_view text) {
  return std::ranges::any_of(DecodeText(text, 0), IsLetterOrDigit);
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
