#pragma once

#include <openssl/types.h>

// OpenSSL 3.0 does not use the VAES instructions. This provider gives it the AES-128-GCM of Intel's
// multi-buffer library, which is over three times as fast (journal/tls-speed.md). It supports only
// what TLS 1.3 needs, and therefore has its own library context.
namespace catena {

// Prefers the provider, and falls back to OpenSSL's.
inline constexpr const char* kVectorAesQuery = "?provider=vector_aes";

// Returns a context with OpenSSL's default provider and this one. Returns null, which is OpenSSL's
// default context, if the processor lacks the instructions.
OSSL_LIB_CTX* get_vector_aes_context();

}  // namespace catena
