#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "base/block.h"
#include "base/error.h"
#include "http/message.h"

namespace catena {

inline constexpr std::size_t kMaxHttpRequestBodyBytes = 64 * kKiB;
// Beyond this many unanswered requests, a request gets status 503 and a Retry-After header.
inline constexpr std::size_t kMaxPendingHttpRequestCount = 256;

// An HTTP/1.1 server with one thread, which sleeps while no request arrives. A connection has one
// request in flight. Connections, unanswered requests and the size of a request are bounded.
class HttpServer {
 public:
  // Runs on the server's thread, which spares the caller of a Responder the cost of formatting.
  using ResponseBuilder = std::move_only_function<HttpResponse()>;
  // Must be called once, on any thread. After the server is destroyed, it may also be dropped.
  using Responder = std::move_only_function<void(ResponseBuilder)>;
  // Runs on the server's thread and must not block.
  using Handler = std::function<void(HttpRequest, Responder)>;

  // Listens at "host:port", with TLS 1.3 if `tls` is set. Does not ask clients for a certificate.
  static Result<std::unique_ptr<HttpServer>> start(const std::string& address,
                                                   const std::optional<TlsFiles>& tls,
                                                   Handler handler);
  ~HttpServer();

  // Returns the bound "host:port", which tells the port when port 0 was requested.
  [[nodiscard]] std::string get_address() const;

  struct State;

 private:
  explicit HttpServer(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
  std::jthread thread_;
};

}  // namespace catena
