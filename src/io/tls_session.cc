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

TlsSession::TlsSession(SslPointer ssl, std::uint64_t bytes_per_key)
    : ssl_(std::move(ssl)), bytes_per_key_(bytes_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  CATENA_CHECK(bio != nullptr, "BIO_new failed");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_mode(ssl_.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_set_options(ssl_.get(), SSL_OP_NO_RENEGOTIATION);
}

Status TlsSession::decrypt(ByteSpan received, ByteQueue& plaintext, ByteQueue& output) {
  start_call(output);
  received_ = received;
  // Plaintext is shorter than its records, but the first record may have begun in an earlier call.
  Buffer destination;
  std::size_t used = 0;
  int result = 1;
  while (result > 0) {
    if (used == destination.size()) {
      plaintext.append_compactly(destination);
      destination = Buffer::allocate(received_.size() + SSL_pending(ssl_.get()) + 1);
      used = 0;
    }
    result = SSL_read(ssl_.get(), destination.data() + used,
                      static_cast<int>(destination.size() - used));
    used += std::max(result, 0);
    // Another call would only allocate a record buffer and report that it needs input.
    if (result > 0 && received_.empty() && SSL_has_pending(ssl_.get()) == 0) {
      break;
    }
  }
  if (used < destination.size() / 2) {  // Short or padded records must not pin a large buffer.
    plaintext.append_copy(destination.get_bytes().first(used));
  } else {
    plaintext.append_compactly(destination.slice(0, used));
  }
  received_ = {};
  return result > 0 ? Status() : check_result(result);
}

Status TlsSession::encrypt(ByteQueue& plaintext, ByteQueue& output) {
  if (has_failed_) {
    return {};
  }
  start_call(output);
  if (SSL_is_init_finished(ssl_.get()) == 0) {
    if (const int result = SSL_do_handshake(ssl_.get()); result <= 0) {
      return check_result(result);
    }
  }
  while (!plaintext.empty()) {
    if (encrypted_bytes_ >= bytes_per_key_ && SSL_version(ssl_.get()) == TLS1_3_VERSION &&
        SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
      encrypted_bytes_ = 0;
    }
    const Buffer record = plaintext.take(std::min(plaintext.size(), kMaxRecordSize));
    if (SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size())) <= 0) {
      has_failed_ = true;
      return make_tls_error("TLS write");
    }
    encrypted_bytes_ += record.size();
  }
  return {};
}

void TlsSession::close_output(ByteQueue& output) {
  if (!has_failed_ && SSL_is_init_finished(ssl_.get()) == 1 &&
      (SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) == 0) {
    start_call(output);
    SSL_shutdown(ssl_.get());
  }
}

void TlsSession::start_call(ByteQueue& output) {
  output_ = &output;
  // SSL_get_error would attribute an error that another connection left on this thread to this one.
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

// Interprets the nonpositive `result` of an SSL function.
Status TlsSession::check_result(int result) {
  const int error = SSL_get_error(ssl_.get(), result);
  if (error == SSL_ERROR_WANT_READ) {
    return {};
  }
  has_failed_ = has_failed_ || error != SSL_ERROR_ZERO_RETURN;
  return make_tls_error("TLS");
}

}  // namespace catena
