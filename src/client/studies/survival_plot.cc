#include "client/studies/survival_plot.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <ranges>

#include "absl/strings/str_replace.h"
#include "base/status.h"

namespace keylease::studies {
namespace {

// In pixels. The legend is right of the axes.
constexpr double kLeft = 64;
constexpr double kTop = 16;
constexpr double kWidth = 560;
constexpr double kHeight = 360;
constexpr double kLegendLineHeight = 20;
// Okabe and Ito's palette, for readers with a color vision deficiency.
constexpr std::array kColors = {"#0072b2", "#d55e00", "#009e73", "#cc79a7",
                                "#e69f00", "#56b4e9", "#000000"};

double GetX(double time, double max_time) { return kLeft + kWidth * time / max_time; }
double GetY(double survival) { return kTop + kHeight * (1 - survival); }

// The corners of the step function whose value at time i is values[i].
std::vector<std::string> ListCorners(std::span<const double> values, double max_time) {
  std::vector<std::string> corners = {fmt::format("{},{}", kLeft, kTop)};
  double previous = 1;
  for (size_t time = 0; time < values.size(); ++time) {
    if (values[time] == previous && time + 1 < values.size()) continue;
    for (const double value : {previous, values[time]}) {
      corners.push_back(
          fmt::format("{:.1f},{:.1f}", GetX(static_cast<double>(time), max_time), GetY(value)));
    }
    previous = values[time];
  }
  return corners;
}

std::string DrawText(double x, double y, std::string_view attributes, const std::string& text) {
  std::string escaped = absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
  // XML has no control characters.
  std::ranges::replace_if(escaped, [](unsigned char byte) { return byte < ' '; }, ' ');
  return fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes, escaped);
}

std::string DrawAxes(double max_time) {
  std::string svg;
  for (int step = 0; step <= 5; ++step) {
    const double y = GetY(step / 5.0);
    svg += fmt::format("<path d='M{},{}h{}' stroke='#ddd'/>\n", kLeft, y, kWidth);
    svg += DrawText(kLeft - 8, y + 4, "text-anchor='end'", fmt::format("{:.1f}", step / 5.0));
  }
  int interval = 1;
  for (int step = 0; max_time > 8 * interval; ++step) {
    // 1, 2, 5, 10, 20 and so on.
    interval = step % 3 == 1 ? interval / 2 * 5 : interval * 2;
  }
  for (int time = 0; time <= max_time; time += interval) {
    svg +=
        DrawText(GetX(time, max_time), GetY(0) + 18, "text-anchor='middle'", std::to_string(time));
  }
  return svg + DrawText(kLeft + kWidth / 2, GetY(0) + 40, "text-anchor='middle'", "Time") +
         DrawText(-GetY(0.5), 20, "text-anchor='middle' transform='rotate(-90)'", "Survival");
}

}  // namespace

absl::StatusOr<std::string> DrawSurvivalPlot(const ResultTable& table) {
  if (table.FindColumn("survival") == nullptr) {
    return MakeError(ErrorCode::kInvalidArgument, "only a kaplan_meier study has a plot");
  }
  const double max_time = table.FindColumn("time")->numbers.back();
  const auto time_count = static_cast<size_t>(max_time) + 1;
  const size_t group_count = table.GetRowCount() / time_count;
  std::string svg = fmt::format(
      "<svg xmlns='http://www.w3.org/2000/svg' width='{}' height='{}' font-family='sans-serif' "
      "font-size='13'>\n<rect width='100%' height='100%' fill='white'/>\n{}",
      kLeft + kWidth + (group_count > 1 ? 176 : 24),
      std::max(GetY(0) + 52, kTop + kLegendLineHeight * static_cast<double>(group_count + 1)),
      DrawAxes(max_time));
  for (size_t group = 0; group < group_count; ++group) {
    const size_t first_row = group * time_count;
    const auto get_values = [&](std::string_view name) {
      return std::span(table.FindColumn(name)->numbers).subspan(first_row, time_count);
    };
    // A curve ends with its last record.
    const size_t length = std::ranges::count_if(get_values("at_risk"), std::identity());
    const auto list_corners = [&](std::string_view name) {
      return ListCorners(get_values(name).first(length), max_time);
    };
    const char* color = kColors[group % kColors.size()];
    const std::vector<std::string> upper = list_corners("upper");
    svg += fmt::format(
        "<polygon points='{} {}' fill='{}' opacity='0.15'/>\n"
        "<polyline points='{}' fill='none' stroke='{}' stroke-width='2'/>\n",
        fmt::join(list_corners("lower"), " "), fmt::join(upper.rbegin(), upper.rend(), " "), color,
        fmt::join(list_corners("survival"), " "), color);
    if (group_count == 1) break;
    const ResultColumn& labels = table.columns.front();
    svg += DrawText(kLeft + kWidth + 16, kTop + kLegendLineHeight * static_cast<double>(group + 1),
                    fmt::format("fill='{}'", color),
                    labels.texts.empty()
                        ? fmt::format("{} = {}", labels.name, labels.numbers[first_row])
                        : labels.texts[first_row]);
  }
  return svg + "</svg>\n";
}

}  // namespace keylease::studies
