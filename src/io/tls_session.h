#pragma once

#include <openssl/ssl.h>

#include <cstdint>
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

// Runs TLS between byte queues, without I/O. The functions append the records that must be sent to
// `output`, and advance the handshake. After an error other than the peer's close_notify, the
// session sends nothing more.
class TlsSession {
 public:
  // RFC 8446 limits an AES-GCM key to 2^24.5 full records, and OpenSSL 3.0 never replaces it.
  static constexpr std::uint64_t kBytesPerKey = std::uint64_t{1} << 37U;

  // `ssl` must be in the accept or connect state. With TLS 1.3, the sending key is updated after
  // every `bytes_per_key` bytes.
  explicit TlsSession(SslPointer ssl, std::uint64_t bytes_per_key = kBytesPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Consumes all of `received` and appends the decrypted bytes to `plaintext`. Also fails at
  // the peer's close_notify.
  Status decrypt(ByteSpan received, ByteQueue& plaintext, ByteQueue& output);
  // Consumes all of `plaintext`, or nothing while the handshake is incomplete.
  Status encrypt(ByteQueue& plaintext, ByteQueue& output);
  // Sends close_notify, once. No plaintext may follow.
  void close_output(ByteQueue& output);

  [[nodiscard]] SSL* get_ssl() const { return ssl_.get(); }

 private:
  static const BIO_METHOD* get_bio_method();
  void start_call(ByteQueue& output);
  Status check_result(int result);

  SslPointer ssl_;
  ByteSpan received_;
  ByteQueue* output_ = nullptr;
  std::uint64_t bytes_per_key_;
  std::uint64_t encrypted_bytes_ = 0;  // Under the current key.
  bool has_failed_ = false;
};

}  // namespace catena
