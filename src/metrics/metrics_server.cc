#include "metrics/metrics_server.h"

#include <utility>

#include "base/probe.h"

namespace catena {
namespace {

struct Scrape {
  std::shared_ptr<const std::vector<MetricsSource>> sources;
  HttpServer::Responder respond;
  MetricsWriter writer;
};

// Passes `scrape` from loop to loop, starting with the source at `index`.
void continue_scrape(Scrape scrape, std::size_t index) {
  if (index == scrape.sources->size()) {
    scrape.respond([writer = std::move(scrape.writer)] {
      return HttpResponse{200, {{"content-type", "text/plain; version=0.0.4"}}, writer.format()};
    });
    return;
  }
  UringLoop& loop = *(*scrape.sources)[index].loop;
  loop.post([scrape = std::move(scrape), index]() mutable {
    if (scrape.sources->size() > 1) {
      scrape.writer.set_common_labels({{"thread", std::to_string(index)}});
    }
    (*scrape.sources)[index].collect(scrape.writer);
    for (const auto& [name, count] : get_probe_counts()) {
      scrape.writer.add_counter("events_total", "Rare events, such as retries and repairs.", count,
                                {{"event", std::string(name)}});
    }
    continue_scrape(std::move(scrape), index + 1);
  });
}

}  // namespace

Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::string& address, NodeId node,
                                                         std::vector<MetricsSource> sources) {
  if (address.empty()) {
    return nullptr;
  }
  return HttpServer::start(
      address, std::nullopt,
      [node, sources = std::make_shared<const std::vector<MetricsSource>>(std::move(sources))](
          const HttpRequest& request, HttpServer::Responder respond) {
        if (request.method != "GET" || request.target != "/metrics") {
          respond([] { return HttpResponse{404, {}, "only GET /metrics is served\n"}; });
          return;
        }
        Scrape scrape{sources, std::move(respond), {}};
        scrape.writer.add_gauge("node_info", "Names the node of this process.", 1,
                                {{"node", format_node_id(node)}});
        continue_scrape(std::move(scrape), 0);
      });
}

}  // namespace catena
