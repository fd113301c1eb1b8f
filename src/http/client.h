#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/error.h"
#include "http/message.h"

namespace catena {

// A blocking HTTPS client that keeps one connection open. Not thread-safe, except for `interrupt`.
//
// A request fails with kUnavailable if it was not sent, with kPermissionDenied if the server's
// certificate is not trusted, and with kTimeout if the server may have received it.
class HttpClient {
 public:
  // Receives the next part of a response body and returns whether to continue.
  using BodyHandler = std::function<bool(std::string_view)>;

  // Connections originate from `source_host` unless it is empty.
  static Result<HttpClient> create(const TlsFiles& tls, const std::string& source_host = {});
  HttpClient(HttpClient&& other) noexcept;
  HttpClient& operator=(HttpClient&& other) noexcept;
  ~HttpClient();

  // Fails if the server at "host:port" is silent for `timeout`. Connecting takes at most the lesser
  // of `timeout` and one second. If `body_handler` is set, it receives the body instead of the
  // returned response.
  Result<HttpResponse> send(const std::string& address, const HttpRequest& request,
                            Duration timeout, const BodyHandler& body_handler = {});

  // Makes the running `send`, or else the next one, fail.
  void interrupt();
  // Closes the connection at once if an `interrupt` is pending, so that no later `send` fails.
  void discard_interruption();

 private:
  class Implementation;
  explicit HttpClient(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace catena
