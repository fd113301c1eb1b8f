#include "http/client.h"

#include <poll.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <limits>
#include <optional>
#include <utility>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "http/asio_support.h"

namespace catena {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

constexpr Duration kMaxConnectTimeout = 1s;
constexpr std::size_t kReadBufferBytes = 64 * kKiB;

}  // namespace

class HttpClient::Implementation {
 public:
  Implementation() {
    tls_context_.set_verify_mode(asio::ssl::verify_peer);
    buffer_.reserve(kReadBufferBytes);
  }

  Status configure(const TlsFiles& tls, const std::string& source_host) {
    if (!source_host.empty()) {
      CATENA_ASSIGN_OR_RETURN(source_, resolve_endpoint(context_, {source_host, 0}));
    }
    return load_tls_files(tls_context_, tls);
  }

  Result<HttpResponse> send(const std::string& address, const HttpRequest& request,
                            Duration timeout, const BodyHandler& body_handler) {
    if (!std::exchange(is_reusable_, false) || address != address_ || is_closed_by_server()) {
      CATENA_RETURN_IF_ERROR(connect(address, std::min(timeout, kMaxConnectTimeout)));
    }
    CATENA_RETURN_IF_ERROR(write_request(request, timeout));
    return read_response(timeout, body_handler);
  }

  void interrupt() {
    asio::post(context_, [this] {
      if (stream_) {
        stream_->next_layer().close();
      }
    });
  }

  void discard_interruption() {
    context_.restart();
    if (context_.poll() != 0) {
      is_reusable_ = false;
    }
  }

 private:
  // Starts an asynchronous operation and waits until it completes or `timeout` passes.
  template <typename Operation>
  Status run_operation(Duration timeout, ErrorCode code, Operation start_operation) {
    beast::error_code result;
    stream_->next_layer().expires_after(timeout);
    start_operation([&result](beast::error_code error, auto...) { result = error; });
    context_.restart();
    context_.run();
    if (result) {
      return make_error(code, "{}: {}", address_,
                        result == beast::error::timeout ? "timed out" : result.message());
    }
    return {};
  }

  // An idle connection becomes readable only when the server closes it.
  bool is_closed_by_server() {
    pollfd descriptor{stream_->next_layer().socket().native_handle(), POLLIN, 0};
    return poll(&descriptor, 1, 0) != 0;
  }

  // The first stream of `context_` also opens the file descriptors of its reactor.
  Status create_stream() {
    try {
      stream_ = std::make_unique<TlsStream>(context_, tls_context_);
      if (source_) {
        stream_->next_layer().socket() = asio::ip::tcp::socket(context_, *source_);
      }
    } catch (const boost::system::system_error& error) {
      return make_error(
          ErrorCode::kUnavailable, "cannot connect {} {}: {}", source_ ? "from" : "to",
          source_ ? source_->address().to_string() : address_, error.code().message());
    }
    return {};
  }

  Status connect(const std::string& address, Duration timeout) {
    address_ = address;
    CATENA_ASSIGN_OR_RETURN(const HostAndPort server, parse_host_and_port(address));
    CATENA_ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(context_, server));
    buffer_.clear();
    CATENA_RETURN_IF_ERROR(create_stream());
    stream_->set_verify_callback(asio::ssl::host_name_verification(server.host));
    CATENA_RETURN_IF_ERROR(run_operation(timeout, ErrorCode::kUnavailable, [&](auto completion) {
      stream_->next_layer().async_connect(endpoint, completion);
    }));
    beast::error_code error;
    std::ignore = stream_->next_layer().socket().set_option(asio::ip::tcp::no_delay(true), error);
    Status status = run_operation(timeout, ErrorCode::kUnavailable, [&](auto completion) {
      stream_->async_handshake(asio::ssl::stream_base::client, completion);
    });
    const auto verification = SSL_get_verify_result(stream_->native_handle());
    if (!status && verification != X509_V_OK) {
      return make_error(ErrorCode::kPermissionDenied, "the certificate of {} is not trusted: {}",
                        address, X509_verify_cert_error_string(verification));
    }
    return status;
  }

  Status write_request(const HttpRequest& request, Duration timeout) {
    beast::http::request<beast::http::string_body> message;
    message.method_string(request.method);
    message.target(request.target);
    message.set(beast::http::field::host, address_);
    for (const auto& [name, value] : request.headers) {
      message.set(name, value);
    }
    message.body() = request.body;
    message.prepare_payload();
    return run_operation(timeout, ErrorCode::kTimeout, [&](auto completion) {
      beast::http::async_write(*stream_, message, completion);
    });
  }

  Result<HttpResponse> read_response(Duration timeout, const BodyHandler& body_handler) {
    beast::http::response_parser<beast::http::string_body> parser;
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    std::string& body = parser.get().body();
    for (bool should_continue = true; should_continue && !parser.is_done();) {
      CATENA_RETURN_IF_ERROR(run_operation(timeout, ErrorCode::kTimeout, [&](auto completion) {
        beast::http::async_read_some(*stream_, buffer_, parser, completion);
      }));
      if (body_handler && !body.empty()) {
        should_continue = body_handler(body);
        body.clear();
      }
    }
    is_reusable_ = parser.is_done() && parser.keep_alive();
    return HttpResponse{parser.get().result_int(), convert_headers(parser.get()), std::move(body)};
  }

  using TlsStream = asio::ssl::stream<beast::tcp_stream>;

  asio::io_context context_{1};
  asio::ssl::context tls_context_{asio::ssl::context::tlsv13_client};
  std::unique_ptr<TlsStream> stream_;
  beast::flat_buffer buffer_;
  std::optional<asio::ip::tcp::endpoint> source_;
  std::string address_;
  bool is_reusable_ = false;
};

Result<HttpClient> HttpClient::create(const TlsFiles& tls, const std::string& source_host) {
  auto implementation = std::make_unique<Implementation>();
  CATENA_RETURN_IF_ERROR(implementation->configure(tls, source_host));
  return HttpClient(std::move(implementation));
}

HttpClient::HttpClient(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient& HttpClient::operator=(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

Result<HttpResponse> HttpClient::send(const std::string& address, const HttpRequest& request,
                                      Duration timeout, const BodyHandler& body_handler) {
  return implementation_->send(address, request, timeout, body_handler);
}

void HttpClient::interrupt() { implementation_->interrupt(); }
void HttpClient::discard_interruption() { implementation_->discard_interruption(); }

}  // namespace catena
