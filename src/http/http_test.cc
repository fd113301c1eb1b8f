#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <vector>

#include "http/client.h"
#include "http/server.h"
#include "http/test_tls.h"

namespace catena {
namespace {

using testing::HasSubstr;

constexpr Duration kTimeout = 30s;

void echo_request(HttpRequest request, HttpServer::Responder respond) {
  respond([request = std::move(request)] {
    return HttpResponse{201,
                        {{"x-echo", get_header(request.headers, "x-test")}},
                        request.method + request.target + request.body};
  });
}

class HttpTest : public testing::Test {
 protected:
  void start_server(HttpServer::Handler handler, const std::string& address = "127.0.0.1:0") {
    server_.reset();
    server_ = HttpServer::start(address, tls_.get_files(), std::move(handler)).value();
    address_ = server_->get_address();
  }

  HttpClient create_client() { return HttpClient::create(tls_.get_files()).value(); }

  TestTls tls_;
  HttpClient client_ = create_client();
  std::unique_ptr<HttpServer> server_;
  std::string address_;
};

TEST_F(HttpTest, CarriesMethodTargetHeadersAndBody) {
  start_server(echo_request);
  const std::string body(kMaxHttpRequestBodyBytes, 'x');
  for (int count = 0; count < 3; ++count) {
    const auto response =
        client_.send(address_, {"PUT", "/a?b", {{"X-Test", "7"}}, body}, kTimeout);
    ASSERT_TRUE(response) << response.error().message;
    EXPECT_EQ(response->status, 201);
    EXPECT_EQ(get_header(response->headers, "x-echo"), "7");
    EXPECT_EQ(response->body, "PUT/a?b" + body);
  }
}

TEST_F(HttpTest, ReconnectsAfterTheServerRestarts) {
  start_server(echo_request);
  ASSERT_TRUE(client_.send(address_, {"GET", "/"}, kTimeout));
  start_server(echo_request, address_);
  EXPECT_TRUE(client_.send(address_, {"GET", "/"}, kTimeout));
}

TEST_F(HttpTest, RequestThatWasNotSentIsUnavailable) {
  start_server(echo_request);
  server_.reset();
  EXPECT_EQ(client_.send(address_, {"GET", "/"}, kTimeout).error().code, ErrorCode::kUnavailable);
}

TEST_F(HttpTest, FirstRequestWithoutFileDescriptorsIsUnavailable) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer's check of an exception's type needs a file descriptor";
#endif
  start_server(echo_request);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit zero_limit{0, limit.rlim_max};
  Result<HttpResponse> response;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  EXPECT_NO_THROW(response = client_.send(address_, {"GET", "/"}, kTimeout));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(client_.send(address_, {"GET", "/"}, kTimeout));
}

TEST_F(HttpTest, InterruptedRequestMayHaveTakenEffect) {
  HttpServer::Responder held;
  start_server([&](const HttpRequest&, HttpServer::Responder respond) {
    held = std::move(respond);
    client_.interrupt();
  });
  EXPECT_EQ(client_.send(address_, {"GET", "/"}, 1h).error().code, ErrorCode::kTimeout);
  server_.reset();
}

TEST_F(HttpTest, RefusesCertificateOfAnotherAuthorityOrHost) {
  const TestTls other_host("127.0.0.2");
  server_ = HttpServer::start("127.0.0.1:0", other_host.get_files(), echo_request).value();
  HttpClient trusting_client = HttpClient::create(other_host.get_files()).value();
  for (HttpClient* client : {&client_, &trusting_client}) {
    const auto response = client->send(server_->get_address(), {"GET", "/"}, kTimeout);
    ASSERT_FALSE(response);
    EXPECT_EQ(response.error().code, ErrorCode::kPermissionDenied) << response.error().message;
  }
}

TEST_F(HttpTest, ErrorsNameTheAddressOrFile) {
  start_server(echo_request);
  EXPECT_THAT(HttpServer::start(address_, std::nullopt, echo_request).error().message,
              HasSubstr(address_));
  EXPECT_THAT(HttpClient::create({tls_.get_directory() / "absent.pem"}).error().message,
              HasSubstr("absent.pem"));
}

TEST_F(HttpTest, ShedsRequestsBeyondThePendingLimit) {
  std::vector<HttpServer::Responder> held;
  start_server([&](const HttpRequest&, HttpServer::Responder respond) {
    held.push_back(std::move(respond));
    client_.interrupt();
  });
  for (std::size_t count = 0; count < kMaxPendingHttpRequestCount; ++count) {
    ASSERT_FALSE(client_.send(address_, {"GET", "/"}, kTimeout));
  }
  const auto response = client_.send(address_, {"GET", "/"}, kTimeout);
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->status, 503);
  EXPECT_EQ(get_header(response->headers, "retry-after"), "1");
  server_.reset();
  EXPECT_EQ(held.size(), kMaxPendingHttpRequestCount);
}

}  // namespace
}  // namespace catena
