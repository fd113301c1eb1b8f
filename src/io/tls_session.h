#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string_view>

#include "base/error.h"
#include "io/byte_queue.h"

namespace catena {

struct SslDeleter {
  void operator()(SSL* ssl) const { SSL_free(ssl); }
  void operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
};
using SslPointer = std::unique_ptr<SSL, SslDeleter>;
using SslContextPointer = std::unique_ptr<SSL_CTX, SslDeleter>;

// Returns "<operation>: <OpenSSL's reason>" and clears this thread's OpenSSL error queue.
[[nodiscard]] std::unexpected<Error> make_tls_error(std::string_view operation);

// Runs TLS between byte queues, without I/O. Both functions append the records that must be sent
// to `output`, and advance the handshake.
class TlsSession {
 public:
  // `ssl` must be in the accept or connect state.
  explicit TlsSession(SslPointer ssl);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `received` and appends the decrypted bytes to `plaintext`.
  Status decrypt(ByteSpan received, ByteQueue& plaintext, ByteQueue& output);
  // Consumes all of `plaintext`, or nothing while the handshake is incomplete.
  Status encrypt(ByteQueue& plaintext, ByteQueue& output);

  [[nodiscard]] SSL* get_ssl() const { return ssl_.get(); }

 private:
  static const BIO_METHOD* get_bio_method();
  [[nodiscard]] Status check_result(int result) const;

  SslPointer ssl_;
  ByteSpan received_;
  ByteQueue* output_ = nullptr;
};

}  // namespace catena
