#include "io/tls_session.h"

#include <gtest/gtest.h>
#include <openssl/err.h>

#include <cstring>
#include <string>

namespace catena {
namespace {

constexpr std::uint64_t kBytesPerKey = 100;

unsigned copy_key(unsigned char* key) {
  constexpr unsigned kKeySize = 32;
  std::memset(key, 1, kKeySize);
  return kKeySize;
}

SslPointer create_ssl(bool is_client) {
  const SslContextPointer context(SSL_CTX_new(TLS_method()));
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SslPointer ssl(SSL_new(context.get()));
  SSL_set_psk_server_callback(
      ssl.get(), [](SSL*, const char*, unsigned char* key, unsigned) { return copy_key(key); });
  SSL_set_psk_client_callback(
      ssl.get(), [](SSL*, const char*, char* identity, unsigned, unsigned char* key, unsigned) {
        std::memcpy(identity, "a", 2);
        return copy_key(key);
      });
  is_client ? SSL_set_connect_state(ssl.get()) : SSL_set_accept_state(ssl.get());
  return ssl;
}

struct Endpoint {
  explicit Endpoint(bool is_client) : session(create_ssl(is_client), kBytesPerKey) {}

  Status send(std::string_view text) {
    ByteQueue plaintext;
    plaintext.append_copy(to_bytes(text));
    return session.encrypt(plaintext, output);
  }
  Status receive_from(Endpoint& peer) {
    return session.decrypt(peer.output.take(peer.output.size()).get_bytes(), input, output);
  }
  std::string take_input() {
    return std::string(to_string_view(input.take(input.size()).get_bytes()));
  }

  TlsSession session;
  ByteQueue input;
  ByteQueue output;
};

class TlsSessionTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(client_.send(""));
    for (int round = 0; round < 2; ++round) {
      ASSERT_TRUE(server_.receive_from(client_));
      ASSERT_TRUE(client_.receive_from(server_));
    }
  }

  Endpoint client_{true};
  Endpoint server_{false};
};

TEST_F(TlsSessionTest, SendsAfterThePeersCloseNotifyAndThenSendsItsOwn) {
  client_.session.close_output(client_.output);
  EXPECT_FALSE(server_.receive_from(client_));
  ASSERT_TRUE(server_.send("reply"));
  server_.session.close_output(server_.output);
  EXPECT_FALSE(client_.receive_from(server_));
  EXPECT_EQ(client_.take_input(), "reply");
  EXPECT_NE(SSL_get_shutdown(client_.session.get_ssl()) & SSL_RECEIVED_SHUTDOWN, 0);
}

TEST_F(TlsSessionTest, SendsOnlyTheAlertAfterAnInvalidRecord) {
  client_.output.append_copy(to_bytes("not a record"));
  EXPECT_FALSE(server_.receive_from(client_));
  const std::size_t alert_size = server_.output.size();
  EXPECT_TRUE(server_.send("reply"));
  server_.session.close_output(server_.output);
  EXPECT_EQ(server_.output.size(), alert_size);
}

TEST_F(TlsSessionTest, IgnoresAnErrorThatIsLeftOnTheThread) {
  ASSERT_TRUE(client_.send("request"));
  ERR_raise(ERR_LIB_SSL, ERR_R_INTERNAL_ERROR);
  EXPECT_TRUE(server_.receive_from(client_));
  EXPECT_EQ(server_.take_input(), "request");
}

TEST_F(TlsSessionTest, UpdatesTheKeyAfterItsLimit) {
  int update_count = 0;
  SSL_set_msg_callback_arg(server_.session.get_ssl(), &update_count);
  SSL_set_msg_callback(server_.session.get_ssl(),
                       [](int, int, int type, const void* message, std::size_t, SSL*, void* count) {
                         if (type == SSL3_RT_HANDSHAKE &&
                             *static_cast<const unsigned char*>(message) == SSL3_MT_KEY_UPDATE) {
                           ++*static_cast<int*>(count);
                         }
                       });
  const std::string text(kBytesPerKey / 2, 'x');
  for (int index = 0; index < 7; ++index) {
    ASSERT_TRUE(client_.send(text));
    ASSERT_TRUE(server_.receive_from(client_));
    EXPECT_EQ(server_.take_input(), text);
  }
  EXPECT_EQ(update_count, 3);
}

}  // namespace
}  // namespace catena
