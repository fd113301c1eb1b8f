#include "http/server.h"

#include <fmt/ostream.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <map>
#include <utility>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "base/clock.h"
#include "http/asio_support.h"

namespace catena {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;

constexpr std::size_t kMaxConnectionCount = 512;
constexpr Duration kHandshakeTimeout = 10s;
constexpr Duration kTransferTimeout = 60s;  // For a whole request or response, including idle time.
constexpr Duration kDiscardTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;

class Connection;

}  // namespace

struct HttpServer::State : std::enable_shared_from_this<State> {
  void accept_connection();
  [[nodiscard]] Connection& choose_evicted_connection() const;

  Handler handler;
  std::size_t pending_count = 0;
  std::optional<asio::ssl::context> tls_context;
  std::list<Connection*> connections;  // The one whose last request is oldest comes first.
  asio::io_context context{1};
  tcp::acceptor acceptor{context};
  asio::steady_timer retry_timer{context};
  tcp::endpoint endpoint;
};

namespace {

// Returns the client's address, and for IPv6 its /64, all of which one host may use.
asio::ip::address get_client_network(const tcp::socket& socket) {
  beast::error_code error;
  asio::ip::address address = socket.remote_endpoint(error).address();
  if (address.is_v4() || address.to_v6().is_v4_mapped()) {
    return address;
  }
  auto bytes = address.to_v6().to_bytes();
  std::fill(bytes.begin() + (bytes.size() / 2), bytes.end(), 0);
  return asio::ip::address_v6(bytes);
}

// Owned by its pending operation or by the Responder of its request.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(HttpServer::State& server, tcp::socket socket)
      : server_(server),
        client_network_(get_client_network(socket)),
        stream_(std::move(socket)),
        position_(server.connections.insert(server.connections.end(), this)) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { close(); }

  void start() {
    if (!server_.tls_context) {
      read_request();
      return;
    }
    tls_stream_.emplace(stream_, *server_.tls_context);
    stream_.expires_after(kHandshakeTimeout);
    tls_stream_->async_handshake(asio::ssl::stream_base::server,
                                 [self = shared_from_this()](beast::error_code error) {
                                   if (!error) {
                                     self->read_request();
                                   }
                                 });
  }

  [[nodiscard]] const asio::ip::address& get_network() const { return client_network_; }

  void close() {
    if (position_) {
      server_.connections.erase(*std::exchange(position_, std::nullopt));
      stream_.close();
    }
  }

 private:
  using Completion = std::function<void(beast::error_code, std::size_t)>;

  template <typename Function>
  void visit_stream(Function function) {
    stream_.expires_after(kTransferTimeout);
    tls_stream_ ? function(*tls_stream_) : function(stream_);
  }

  void read_request() {
    parser_.emplace().body_limit(kMaxHttpRequestBodyBytes);
    Completion completion = [self = shared_from_this()](beast::error_code error, std::size_t) {
      self->handle_request(error);
    };
    visit_stream([&](auto& stream) {
      beast::http::async_read(stream, buffer_, *parser_, std::move(completion));
    });
  }

  void handle_request(beast::error_code error) {
    if (error || !position_) {
      refuse_request(error);
      return;
    }
    server_.connections.splice(server_.connections.end(), server_.connections, *position_);
    auto message = parser_->release();
    is_keep_alive_ = message.keep_alive();
    if (server_.pending_count >= kMaxPendingHttpRequestCount) {
      write_response({503, {{"retry-after", "1"}}, "too many requests are pending\n"});
      return;
    }
    ++server_.pending_count;
    const tcp::endpoint client = stream_.socket().remote_endpoint(error);
    server_.handler({message.method_string(), message.target(), convert_headers(message),
                     std::move(message.body()), fmt::to_string(fmt::streamed(client))},
                    make_responder());
  }

  // Answers a malformed or oversized request. After any other error the connection just ends.
  void refuse_request(beast::error_code error) {
    using beast::http::error::body_limit;
    if (error.category() != make_error_code(body_limit).category() ||
        error == beast::http::error::end_of_stream) {
      return;
    }
    is_keep_alive_ = false;
    has_unread_input_ = true;
    write_response({error == body_limit ? 413U : 400U, {}, error.message() + "\n"});
  }

  // Closing a socket with unread input resets it, and a client that still sends gets no response.
  void discard_input() {
    Completion completion = [self = shared_from_this()](beast::error_code error, std::size_t) {
      if (!error) {
        self->discard_input();
      }
    };
    stream_.async_read_some(buffer_.prepare(kMaxHttpRequestBodyBytes), std::move(completion));
  }

  HttpServer::Responder make_responder() {
    // The members are destroyed in reverse order, so the connection goes before its io_context.
    struct Owners {
      std::shared_ptr<HttpServer::State> server;
      std::shared_ptr<Connection> connection;
    };
    return [owners = Owners{server_.shared_from_this(), shared_from_this()}](
               HttpServer::ResponseBuilder build) mutable {
      asio::post(owners.server->context,
                 [self = std::move(owners.connection), build = std::move(build)]() mutable {
                   --self->server_.pending_count;
                   self->write_response(build());
                 });
    };
  }

  void write_response(HttpResponse response) {
    response_ = {};
    response_.result(response.status);
    for (const auto& [name, value] : response.headers) {
      response_.set(name, value);
    }
    response_.keep_alive(is_keep_alive_);
    response_.body() = std::move(response.body);
    response_.prepare_payload();
    Completion completion = [self = shared_from_this()](beast::error_code error, std::size_t) {
      self->response_ = {};
      if (!error && self->is_keep_alive_) {
        self->read_request();
      } else if (!error && self->has_unread_input_) {
        std::ignore = self->stream_.socket().shutdown(tcp::socket::shutdown_send, error);
        self->stream_.expires_after(kDiscardTimeout);
        self->buffer_.clear();
        self->discard_input();
      }
    };
    visit_stream(
        [&](auto& stream) { beast::http::async_write(stream, response_, std::move(completion)); });
  }

  HttpServer::State& server_;
  asio::ip::address client_network_;
  beast::tcp_stream stream_;
  std::optional<asio::ssl::stream<beast::tcp_stream&>> tls_stream_;
  std::optional<std::list<Connection*>::iterator> position_;  // nullopt once closed.
  beast::flat_buffer buffer_{2 * kMaxHttpRequestBodyBytes};
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
  bool is_keep_alive_ = false;
  bool has_unread_input_ = false;
};

}  // namespace

// The least recently used one of the client that has the most, so that no client locks others out.
Connection& HttpServer::State::choose_evicted_connection() const {
  std::map<asio::ip::address, std::size_t> counts;
  for (const Connection* connection : connections) {
    ++counts[connection->get_network()];
  }
  return **std::ranges::max_element(connections, {}, [&](const Connection* connection) {
    return counts.at(connection->get_network());
  });
}

void HttpServer::State::accept_connection() {
  acceptor.async_accept([this](beast::error_code error, tcp::socket socket) {
    if (error) {
      retry_timer.expires_after(kAcceptRetryDelay);
      retry_timer.async_wait([this](beast::error_code) { accept_connection(); });
      return;
    }
    if (connections.size() >= kMaxConnectionCount) {
      choose_evicted_connection().close();
    }
    std::ignore = socket.set_option(tcp::no_delay(true), error);
    std::make_shared<Connection>(*this, std::move(socket))->start();
    accept_connection();
  });
}

Result<std::unique_ptr<HttpServer>> HttpServer::start(const std::string& address,
                                                      const std::optional<TlsFiles>& tls,
                                                      Handler handler) {
  auto state = std::make_shared<State>();
  state->handler = std::move(handler);
  if (tls) {
    CATENA_RETURN_IF_ERROR(
        load_tls_files(state->tls_context.emplace(asio::ssl::context::tlsv13_server), *tls));
  }
  CATENA_ASSIGN_OR_RETURN(const HostAndPort local, parse_host_and_port(address));
  CATENA_ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(state->context, local));
  try {
    state->acceptor = tcp::acceptor(state->context, endpoint, /*reuse_addr=*/true);
    state->endpoint = state->acceptor.local_endpoint();
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kIo, "cannot listen at {}: {}", address, error.code().message());
  }
  state->accept_connection();
  return std::unique_ptr<HttpServer>(new HttpServer(std::move(state)));
}

HttpServer::HttpServer(std::shared_ptr<State> state)
    : state_(std::move(state)),
      thread_(start_background_thread([this] { state_->context.run(); })) {}

HttpServer::~HttpServer() {
  state_->context.stop();
  thread_.join();
  beast::error_code error;
  std::ignore = state_->acceptor.close(error);
  while (!state_->connections.empty()) {
    state_->connections.front()->close();
  }
}

std::string HttpServer::get_address() const {
  return fmt::format("{}", fmt::streamed(state_->endpoint));
}

}  // namespace catena
