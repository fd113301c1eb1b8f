#include "io/tls_session.h"

#include <openssl/err.h>

#include <algorithm>

namespace catena {
namespace {

constexpr std::size_t kMaxRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

}  // namespace

std::unexpected<Error> make_tls_error(std::string_view operation) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return make_error(ErrorCode::kIo, "{}: {}", operation,
                    reason != nullptr ? reason : "closed by the peer");
}

// Unlike a memory BIO, this one holds no buffer of its own, so an idle connection costs little.
const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "byte queue");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      auto* session = static_cast<TlsSession*>(BIO_get_data(bio));
      session->output_->append_copy(to_bytes({data, static_cast<std::size_t>(size)}));
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
      ByteSpan& received = static_cast<TlsSession*>(BIO_get_data(bio))->received_;
      BIO_clear_retry_flags(bio);
      if (received.empty()) {
        BIO_set_retry_read(bio);
        return -1;
      }
      const std::size_t length = std::min<std::size_t>(size, received.size());
      std::memcpy(data, received.data(), length);
      received = received.subspan(length);
      return static_cast<int>(length);
    });
    // NOLINTNEXTLINE(google-runtime-int): the signature is OpenSSL's.
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

TlsSession::TlsSession(SslPointer ssl) : ssl_(std::move(ssl)) {
  BIO* bio = BIO_new(get_bio_method());
  CATENA_CHECK(bio != nullptr, "BIO_new failed");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_options(ssl_.get(), SSL_OP_NO_RENEGOTIATION);
}

Status TlsSession::decrypt(ByteSpan received, ByteQueue& plaintext, ByteQueue& output) {
  received_ = received;
  output_ = &output;
  // Plaintext is shorter than its records, but the first record may have begun in an earlier call.
  Buffer destination;
  std::size_t used = 0;
  int result = 1;
  while (result > 0) {
    if (used == destination.size()) {
      plaintext.append(destination);
      destination = Buffer::allocate(received_.size() + SSL_pending(ssl_.get()) + 1);
      used = 0;
    }
    result = SSL_read(ssl_.get(), destination.data() + used,
                      static_cast<int>(destination.size() - used));
    used += std::max(result, 0);
  }
  plaintext.append(destination.slice(0, used));
  received_ = {};
  return check_result(result);
}

Status TlsSession::encrypt(ByteQueue& plaintext, ByteQueue& output) {
  output_ = &output;
  if (SSL_is_init_finished(ssl_.get()) == 0) {
    if (const int result = SSL_do_handshake(ssl_.get()); result <= 0) {
      return check_result(result);
    }
  }
  while (!plaintext.empty()) {
    const Buffer record = plaintext.take(std::min(plaintext.size(), kMaxRecordSize));
    if (SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
      return make_tls_error("TLS write");
    }
  }
  return {};
}

// Interprets the nonpositive `result` of an SSL function.
Status TlsSession::check_result(int result) const {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) {
    return {};
  }
  return make_tls_error("TLS");
}

}  // namespace catena
