#include "nbd/authenticator.h"

#include <openssl/x509.h>

#include <algorithm>
#include <chrono>
#include <ranges>

#include "io/credentials.h"

namespace catena::nbd {
namespace {

constexpr std::size_t kMaxFormerIdentityCount = 65536;
constexpr std::size_t kMaxRefusedIdentityCount = 64;

// NBD clients bind a pre-shared key to SHA-256, and OpenSSL ignores the key under another hash.
constexpr const char* kTls13CipherSuites = "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256";
constexpr const char* kTls12Ciphers =
    "ECDHE+AESGCM:ECDHE+CHACHA20:kECDHEPSK+CHACHA20:kDHEPSK+AESGCM";

Status load_certificates(SSL_CTX* context, const CertificateFiles& files) {
  if (SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()) != 1) {
    return make_tls_error(fmt::format("load certificate {}", files.certificate_file.string()));
  }
  if (SSL_CTX_use_PrivateKey_file(context, files.private_key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return make_tls_error(fmt::format("load private key {}", files.private_key_file.string()));
  }
  if (SSL_CTX_load_verify_file(context, files.ca_file.c_str()) != 1) {
    return make_tls_error(fmt::format("load CA certificate {}", files.ca_file.string()));
  }
  return {};
}

std::string get_common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) {
    return {};
  }
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<std::size_t>(ASN1_STRING_length(name))};
}

bool is_issued_since(const X509* certificate, std::uint64_t unix_time) {
  const auto earliest_start =
      std::chrono::seconds(unix_time) - std::chrono::days(kCertificateBackdatedDays);
  return unix_time == 0 ||
         ASN1_TIME_cmp_time_t(X509_get0_notBefore(certificate), earliest_start.count()) >= 0;
}

}  // namespace

Status Authenticator::initialize_tls(const CertificateFiles& files) {
  context_.reset(SSL_CTX_new(TLS_server_method()));
  SSL_CTX* context = context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, kTls13CipherSuites) != 1 ||
      SSL_CTX_set_cipher_list(context, kTls12Ciphers) != 1 ||
      SSL_CTX_set_dh_auto(context, 1) != 1 || SSL_CTX_set_num_tickets(context, 0) != 1) {
    return make_tls_error("create the NBD TLS context");
  }
  // A resumed session would bypass revocation, and a renegotiation could change the identity.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     record_verification);
  // With SSL_VERIFY_PEER, OpenSSL refuses a TLS 1.3 pre-shared key unless this context is set.
  const unsigned char session_context = 1;
  SSL_CTX_set_session_id_context(context, &session_context, sizeof(session_context));
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_psk_server_callback(context, find_pre_shared_key);
  return files.certificate_file.empty() ? Status{} : load_certificates(context, files);
}

void Authenticator::set_credentials(const proto::GatewayUpdate::Credentials& credentials) {
  revision_ = credentials.revision();
  may_lack_revocations_ = credentials.may_lack_revocations();
  std::vector<std::string> replaced_identities;
  if (credentials.base_revision() == 0) {
    std::ranges::copy(credentials_ | std::views::keys, std::back_inserter(replaced_identities));
    credentials_.clear();
    identities_.clear();
  }
  for (const std::string& tenant : credentials.changed_tenants()) {
    if (const auto entry = identities_.extract(tenant)) {
      for (const std::string& identity : entry.mapped()) {
        credentials_.erase(identity);
        replaced_identities.push_back(identity);
      }
    }
  }
  for (const proto::TenantCredential& credential : credentials.credentials()) {
    // An empty tenant would list the volumes of all tenants.
    if (!credential.tenant().empty()) {
      credentials_[credential.identity()] = credential;
      identities_[credential.tenant()].push_back(credential.identity());
    }
  }
  revoked_identities_ = {credentials.revoked_identities().begin(),
                         credentials.revoked_identities().end()};
  for (const std::string& identity : revoked_identities_) {
    credentials_.erase(identity);
  }
  if (former_identities_.size() >= kMaxFormerIdentityCount) {
    former_identities_.clear();
  }
  std::erase_if(replaced_identities,
                [this](const std::string& identity) { return credentials_.contains(identity); });
  former_identities_.insert(replaced_identities.begin(), replaced_identities.end());
}

void Authenticator::record_refusal(const std::string& identity) const {
  if (refused_identities_.size() < kMaxRefusedIdentityCount &&
      (former_identities_.contains(identity) || credentials_.contains(identity))) {
    refused_identities_.insert(identity);
  }
}

// An expired certificate, or one of another CA, ends the handshake before identify_client.
int Authenticator::record_verification(int is_valid, X509_STORE_CTX* store) {
  if (is_valid == 0) {
    const auto* ssl =
        static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
    static_cast<const Authenticator*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))
        ->record_refusal(get_common_name(X509_STORE_CTX_get0_cert(store)));
  }
  return is_valid;
}

SslPointer Authenticator::create_ssl(std::optional<Principal>& offered_principal) const {
  SslPointer ssl(SSL_new(context_.get()));
  if (ssl != nullptr) {
    SSL_set_app_data(ssl.get(), &offered_principal);
    SSL_set_accept_state(ssl.get());
  }
  return ssl;
}

unsigned Authenticator::find_pre_shared_key(SSL* ssl, const char* identity, unsigned char* key,
                                            unsigned max_key_size) {
  const auto& self = *static_cast<const Authenticator*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  const std::string name = identity == nullptr ? "" : identity;
  std::optional<Principal> principal = self.find_principal(name);
  if (!principal) {
    self.record_refusal(name);
    return 0;
  }
  const std::string& secret = principal->credential.pre_shared_key();
  if (secret.empty() || secret.size() > max_key_size) {
    return 0;
  }
  std::ranges::copy(secret, key);
  const auto key_size = static_cast<unsigned>(secret.size());
  *static_cast<std::optional<Principal>*>(SSL_get_app_data(ssl)) = std::move(principal);
  return key_size;
}

std::optional<Principal> Authenticator::find_principal(const std::string& identity) const {
  const auto entry = credentials_.find(identity);
  if (entry == credentials_.end() || may_lack_revocations_) {
    return std::nullopt;
  }
  return Principal{entry->second, revision_};
}

std::optional<Principal> Authenticator::identify_client(
    SSL* ssl, const std::optional<Principal>& offered_principal) const {
  if (const X509* certificate = SSL_get0_peer_certificate(ssl)) {
    std::optional<Principal> principal = find_principal(get_common_name(certificate));
    const bool is_valid =
        principal && SSL_get_verify_result(ssl) == X509_V_OK &&
        is_issued_since(certificate, principal->credential.min_certificate_time());
    if (!is_valid) {
      record_refusal(get_common_name(certificate));
    }
    return is_valid ? principal : std::nullopt;
  }
  // TLS 1.3 reports a handshake with a pre-shared key as a resumption.
  const bool has_used_key = SSL_session_reused(ssl) == 1 || SSL_get_psk_identity(ssl) != nullptr;
  return has_used_key && offered_principal && !is_revoked(*offered_principal) ? offered_principal
                                                                              : std::nullopt;
}

bool Authenticator::is_revoked(const Principal& principal) const {
  if (may_lack_revocations_) {
    return true;
  }
  if (revision_ <= principal.revision) {
    return revoked_identities_.contains(principal.credential.identity());
  }
  const auto entry = credentials_.find(principal.credential.identity());
  return entry == credentials_.end() || entry->second.tenant() != principal.credential.tenant() ||
         entry->second.pre_shared_key() != principal.credential.pre_shared_key() ||
         entry->second.min_certificate_time() != principal.credential.min_certificate_time();
}

}  // namespace catena::nbd
