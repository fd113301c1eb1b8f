#include "drill/html_report.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "drill/latency_summary.h"
#include "recovery/types.h"
#include "wire/grant.h"

namespace catena::drill {
namespace {

constexpr double kLeft = 60;
constexpr double kRight = 990;
constexpr double kTop = 42;
constexpr double kBottom = 192;
constexpr double kLabelWidth = 14;
constexpr int kChartHeight = 216;
constexpr double kMaxBudgetScale = 4;

constexpr const char* kBlue = "#2463c9";
constexpr const char* kGreen = "#17854b";
constexpr const char* kOrange = "#d97c00";
constexpr const char* kRed = "#c92a2a";

constexpr std::string_view kStyle = R"(
body { font: 14px system-ui, sans-serif; color: #1c2330; max-width: 1000px; margin: 24px auto }
table { border-collapse: collapse; width: 100% } td { padding: 4px 8px; border-top: 1px solid #dde }
.pass { color: #17854b; font-weight: bold } .fail { color: #c92a2a; font-weight: bold }
#verdict { padding: 10px 14px; border-left: 6px solid; background: #f3f5f8; font-size: 18px }
#verdict ul { margin: 6px 0 0; color: #1c2330; font-size: 14px; font-weight: normal }
svg { margin-top: 12px }
)";

constexpr std::string_view kChartStyle = R"(
text { font: 11px sans-serif; fill: #566 } text.title { font-size: 14px; fill: #1c2330 }
polyline { fill: none; stroke-width: 1.5 }
.grid { stroke: #e4e6ee } .event { stroke: #99a; stroke-dasharray: 3 3 }
)";

struct Series {
  std::string name;
  const char* color;
  std::vector<std::pair<double, double>> points;  // Seconds and value.
};

struct Chart {
  std::string title;
  std::vector<Series> series;
  bool is_logarithmic = false;
};

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text,
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

// Returns 1, 2 or 5 times a power of ten that divides `range` into at most `count` steps.
double choose_step(double range, double count) {
  const double power = std::pow(10, std::floor(std::log10(range / count)));
  for (const double factor : {1.0, 2.0, 5.0}) {
    if (power * factor * count >= range) {
      return power * factor;
    }
  }
  return 10 * power;
}

// Maps the values of a chart to vertical positions. A logarithmic axis counts in exponents.
struct ValueAxis {
  explicit ValueAxis(const Chart& chart) : is_logarithmic(chart.is_logarithmic) {
    for (const Series& series : chart.series) {
      for (const auto& [seconds, value] : series.points) {
        minimum = std::min(minimum, std::floor(transform(value)));
        maximum = std::max(maximum, transform(value));
      }
    }
    step = is_logarithmic ? 1 : choose_step(maximum, 5);
    maximum = std::ceil(maximum / step) * step;
  }

  [[nodiscard]] double transform(double value) const {
    return is_logarithmic ? std::log10(std::max(value, 0.01)) : value;
  }
  [[nodiscard]] double get_position(double transformed_value) const {
    return kBottom - ((kBottom - kTop) * (transformed_value - minimum) / (maximum - minimum));
  }

  bool is_logarithmic;
  double minimum = 0;
  double maximum = 0.001;
  double step = 1;
};

// Returns the elements of an SVG image.
std::string format_chart(const Chart& chart, const DrillRecord& record) {
  const double end_seconds = std::max(to_seconds(record.load.duration), 1.0);
  const auto get_x = [&](double seconds) {
    return kLeft + ((kRight - kLeft) * std::clamp(seconds / end_seconds, 0.0, 1.0));
  };
  const ValueAxis axis(chart);
  std::string legend;
  std::string svg;
  for (int tick = 0; axis.minimum + (tick * axis.step) < axis.maximum + (axis.step / 2); ++tick) {
    const double value = axis.minimum + (tick * axis.step);
    svg += fmt::format(R"(<line class="grid" x1="{0}" x2="{1}" y1="{2:.1f}" y2="{2:.1f}"/>)"
                       R"(<text x="{0}" y="{2:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
                       kLeft, kRight, axis.get_position(value),
                       axis.is_logarithmic ? std::pow(10, value) : value);
  }
  const double time_step = choose_step(end_seconds, 12);
  for (int tick = 0; tick * time_step < end_seconds; ++tick) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} s</text>)",
                       get_x(tick * time_step), kBottom + 15, tick * time_step);
  }
  double label_x = 0;
  for (std::size_t index = 0; index < record.events.size(); ++index) {
    const double event_x = get_x(record.events[index].seconds);
    label_x = std::max(event_x, label_x + kLabelWidth);
    svg += fmt::format(R"(<line class="event" x1="{0:.1f}" x2="{0:.1f}" y1="{1}" y2="{2}"/>)"
                       R"(<text x="{4:.1f}" y="{1}" dy="-4" text-anchor="middle">{3}</text>)",
                       event_x, kTop, kBottom, index + 1, label_x);
  }
  for (const Series& series : chart.series) {
    legend +=
        fmt::format(R"(<tspan dx="14" fill="{}">&#8212; {}</tspan>)", series.color, series.name);
    svg += fmt::format(R"(<polyline stroke="{}" points=")", series.color);
    for (const auto& [seconds, value] : series.points) {
      svg +=
          fmt::format("{:.1f},{:.1f} ", get_x(seconds), axis.get_position(axis.transform(value)));
    }
    svg += R"("/>)";
  }
  return fmt::format(
      R"(<text class="title" x="4" y="18"><tspan font-weight="bold">{}</tspan>{}</text>{})",
      chart.title, legend, svg);
}

Series make_limit(std::string name, double value, const DrillRecord& record) {
  return {std::move(name), kRed, {{0, value}, {to_seconds(record.load.duration), value}}};
}

Chart make_latency_chart(const DrillRecord& record) {
  Chart chart{"Guest p99 by arrival time, ms",
              {{"untouched", kGreen}, {"touched", kOrange}, {"no copy or no gateway", kRed}},
              true};
  for (std::size_t group = 0; group < record.load.timelines.size(); ++group) {
    const auto& timeline = record.load.timelines[group];
    for (std::size_t window = 0; window < timeline.size(); ++window) {
      if (const bench::Histogram latency = timeline[window].get_combined_latency();
          latency.count > 0) {
        chart.series.at(group).points.emplace_back(
            (static_cast<double>(window) + 0.5) * to_seconds(record.load.window),
            1000 * to_seconds(latency.get_quantile(0.99)));
      }
    }
  }
  return chart;
}

Chart make_traffic_chart(const DrillRecord& record) {
  Series copied{"copied", kBlue};
  for (Duration time{}; time < record.load.duration; time += 1s) {
    const double seconds = to_seconds(time);
    copied.points.emplace_back(seconds + 0.5,
                               record.observations.traffic.sum_bytes(seconds, seconds + 1) / kMiB);
  }
  const double budget =
      static_cast<double>(record.get_final_status().recovery().zone_bandwidth()) / kMiB;
  // A budget far above the traffic would flatten it to the axis.
  if (std::ranges::none_of(copied.points, [budget](const auto& point) {
        return kMaxBudgetScale * point.second >= budget;
      })) {
    return {fmt::format("Recovery traffic, MiB/s, of a zone budget of {:g}", budget), {copied}};
  }
  return {"Recovery traffic, MiB/s", {make_limit("zone budget", budget, record), copied}};
}

Chart make_space_chart(const DrillRecord& record) {
  Series lowest{"lowest", kBlue};
  for (const StatusSample& status : record.observations.statuses) {
    lowest.points.emplace_back(status.seconds, 100 * status.lowest_free_fraction);
  }
  return {"Free space of a server, %",
          {make_limit("reserve", kSpaceReservePercent, record), lowest}};
}

Chart make_copy_count_chart(const DrillRecord& record) {
  Chart chart{"Volumes by reachable full copies",
              {{"none", kRed}, {"one", kOrange}, {"two", kBlue}, {"three", kGreen}}};
  for (const StatusSample& sample : record.observations.statuses) {
    for (int count = 0; count < sample.status.volumes().by_copy_count_size(); ++count) {
      chart.series.at(count).points.emplace_back(sample.seconds,
                                                 sample.status.volumes().by_copy_count(count));
    }
  }
  return chart;
}

Chart make_config_chart(const DrillRecord& record) {
  std::map<double, double> maxima;
  for (const ProbeSample& probe : record.observations.probes) {
    double& maximum = maxima[std::floor(probe.seconds) + 0.5];
    maximum = std::max(maximum, 1000 * probe.latency_seconds);
  }
  return {"Config service latency, ms",
          {make_limit("limit", 2000, record),
           {"longest in each second", kBlue, {maxima.begin(), maxima.end()}}},
          true};
}

constexpr std::array kChartMakers = {make_latency_chart, make_traffic_chart, make_space_chart,
                                     make_copy_count_chart, make_config_chart};

std::string format_event(const DrillRecord& record, std::size_t index) {
  return fmt::format("{}: {} ({:.1f} s)", index + 1, escape_html(record.events[index].description),
                     record.events[index].seconds);
}

std::string format_verdict(const DrillRecord& record, const std::vector<Check>& checks) {
  std::string items;
  const auto add_item = [&items](const std::string& text) {
    items += fmt::format("<li>{}</li>", escape_html(text));
  };
  if (record.error) {
    add_item("The drill ended early: " + record.error->message);
  }
  for (const Heal& heal : record.heals) {
    if (!heal.is_finished) {
      add_item(
          fmt::format("The heal that began at {:.1f} s never finished; the drill stopped "
                      "waiting after {:.1f} s.",
                      heal.period.begin_seconds, heal.period.get_seconds()));
    } else if (heal.blocked_volume_count > 0) {
      add_item(
          fmt::format("The heal that began at {:.1f} s never finished for {} volumes, which "
                      "wait for space.",
                      heal.period.begin_seconds, heal.blocked_volume_count));
    }
  }
  for (const Check& check : checks) {
    if (check.has_failed()) {
      add_item(fmt::format("{}: {}", check.promise, check.measured));
    }
  }
  const auto failed_count = std::ranges::count_if(checks, &Check::has_failed);
  const auto applied_count = std::ranges::count_if(checks, &Check::is_applicable);
  return fmt::format(
      R"(<div id="verdict" class="{}">{}<ul>{}</ul></div>)", failed_count == 0 ? "pass" : "fail",
      failed_count == 0 ? fmt::format("PASSED all {} checks", applied_count)
                        : fmt::format("FAILED {} of {} checks", failed_count, applied_count),
      items);
}

}  // namespace

std::string format_html_report(const DrillRecord& record, const std::vector<Check>& checks) {
  std::string page = fmt::format(
      "<!DOCTYPE html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>Catena drill: "
      "{0}</title>\n"
      "<style>{1}{2}</style>\n{4}\n<h1>Drill: {0}</h1>\n<p>{3}</p>\n<table>\n",
      escape_html(record.scenario), kStyle, kChartStyle, escape_html(record.description),
      format_verdict(record, checks));
  for (const Check& check : checks) {
    page += fmt::format("<tr><td class=\"{0}\">{0}</td><td>{1}</td><td>{2}</td></tr>\n",
                        check.has_failed() ? "fail" : check.get_verdict(),
                        escape_html(check.promise), escape_html(check.measured));
  }
  if (!record.audit) {
    page += fmt::format("<tr><td>not checked</td><td colspan=\"2\">{}</td></tr>\n",
                        kMissingAuditMessage);
  }
  page += fmt::format("</table>\n<pre>{}</pre>\n<p>", escape_html(format_latencies(record)));
  for (std::size_t index = 0; index < record.events.size(); ++index) {
    page += format_event(record, index) + " &ensp;";
  }
  page += "</p>\n";
  for (const auto make_chart : kChartMakers) {
    page += fmt::format("<svg viewBox=\"0 0 1000 {}\">{}</svg>\n", kChartHeight,
                        format_chart(make_chart(record), record));
  }
  return page + "</html>\n";
}

std::string format_picture(const DrillRecord& record) {
  constexpr std::size_t kEventsPerRow = 3;
  constexpr int kRowHeight = 16;
  std::string elements;
  int height = 0;
  for (const auto make_chart : kChartMakers) {
    elements += fmt::format("<g transform=\"translate(0 {})\">{}</g>\n", height,
                            format_chart(make_chart(record), record));
    height += kChartHeight;
  }
  for (std::size_t index = 0; index < record.events.size(); ++index) {
    height += index % kEventsPerRow == 0 ? kRowHeight : 0;
    elements += fmt::format(
        "<text x=\"{}\" y=\"{}\">{}</text>\n",
        kLeft + ((kRight - kLeft) * static_cast<double>(index % kEventsPerRow) / kEventsPerRow),
        height, format_event(record, index));
  }
  return fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1000 {}">)"
                     R"(<style>{}</style><rect width="100%" height="100%" fill="white"/>{}</svg>)"
                     "\n",
                     height + kRowHeight, kChartStyle, elements);
}

}  // namespace catena::drill
