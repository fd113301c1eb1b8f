#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "io/tls_session.h"
#include "wire/gateway.pb.h"

namespace catena::nbd {

// The credential with which a client authenticated.
struct Principal {
  proto::TenantCredential credential;
  std::uint64_t revision = 0;  // Of a set of credentials that contained it.
};

// PEM files. Without a certificate only pre-shared keys work.
struct CertificateFiles {
  std::filesystem::path ca_file;  // Signs the certificates of clients.
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
};

// Authenticates TLS clients as tenants, by pre-shared key or by the common name of a certificate.
class Authenticator {
 public:
  Authenticator() = default;
  Authenticator(const Authenticator&) = delete;
  Authenticator& operator=(const Authenticator&) = delete;

  // Must succeed before create_ssl is called.
  Status initialize_tls(const CertificateFiles& files);
  void set_credentials(const proto::GatewayUpdate::Credentials& credentials);
  [[nodiscard]] bool has_received_credentials() const { return revision_ != 0; }

  // Returns the server's side of a new connection, or null if OpenSSL fails. The handshake stores
  // the credential whose key it uses in `offered_principal`, which must outlive the handshake.
  SslPointer create_ssl(std::optional<Principal>& offered_principal) const;
  // Returns who completed the handshake of `ssl`, or nullopt if it has no valid credential.
  [[nodiscard]] std::optional<Principal> identify_client(
      SSL* ssl, const std::optional<Principal>& offered_principal) const;
  // `principal` may come from another thread's authenticator, whose credentials may be newer.
  [[nodiscard]] bool is_revoked(const Principal& principal) const;
  // Returns some of the identities that are or were valid here, and whose clients were refused
  // since the last call.
  [[nodiscard]] std::set<std::string> take_refused_identities() {
    return std::exchange(refused_identities_, {});
  }

 private:
  static int record_verification(int is_valid, X509_STORE_CTX* store);
  static unsigned find_pre_shared_key(SSL* ssl, const char* identity, unsigned char* key,
                                      unsigned max_key_size);
  [[nodiscard]] std::optional<Principal> find_principal(const std::string& identity) const;
  void record_refusal(const std::string& identity) const;

  SslContextPointer context_;
  absl::flat_hash_map<std::string, proto::TenantCredential> credentials_;  // By identity.
  absl::flat_hash_map<std::string, std::vector<std::string>> identities_;  // By tenant.
  std::uint64_t revision_ = 0;
  std::set<std::string> revoked_identities_;  // After `revision_`.
  bool may_lack_revocations_ = false;
  std::set<std::string> former_identities_;
  mutable std::set<std::string> refused_identities_;
};

}  // namespace catena::nbd
