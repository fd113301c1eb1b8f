#include "deploy/certificates.h"

#include <absl/strings/str_join.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/assign_or_return.h"
#include "base/check.h"
#include "io/credentials.h"

namespace catena {
namespace {

constexpr int kValidityDays = 10 * 365;

template <auto free_function>
struct Deleter {
  void operator()(auto* object) const { free_function(object); }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using OctetString = std::unique_ptr<ASN1_OCTET_STRING, Deleter<ASN1_OCTET_STRING_free>>;
using ExtensionList = std::vector<std::pair<int, std::string>>;

std::string get_text(const Bio& bio) {
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

Bio make_reader(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

Result<Key> parse_key(const std::string& text, std::string_view owner) {
  Key key(PEM_read_bio_PrivateKey(make_reader(text).get(), nullptr, nullptr, nullptr));
  if (!key) {
    return make_error(ErrorCode::kCorruption, "the private key of {} is not valid PEM", owner);
  }
  return key;
}

// `issuer` is null for a self-signed certificate.
Result<std::string> sign_certificate(const std::string& common_name, EVP_PKEY* key,
                                     const ExtensionList& extensions, X509* issuer,
                                     EVP_PKEY* issuer_key) {
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  issuer = issuer != nullptr ? issuer : certificate;
  std::uint64_t serial = 0;
  bool is_valid =
      RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kCertificateBackdatedDays, 0, nullptr) !=
          nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) != nullptr &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                 reinterpret_cast<const unsigned char*>(common_name.c_str()), -1,
                                 -1, 0) == 1 &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
      X509_set_pubkey(certificate, key) == 1;
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Extension extension(X509V3_EXT_nconf_nid(nullptr, &context, identifier, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  }
  const Bio output(BIO_new(BIO_s_mem()));
  if (!is_valid || X509_sign(certificate, issuer_key, EVP_sha256()) <= 0 ||
      PEM_write_bio_X509(output.get(), certificate) != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot issue a certificate for '{}': expected a name of 1 to 64 characters",
                      common_name);
  }
  return get_text(output);
}

ExtensionList make_leaf_extensions(const CertificateSubject& subject) {
  ExtensionList extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                              {NID_key_usage, "critical,digitalSignature,keyEncipherment"},
                              {NID_subject_key_identifier, "hash"},
                              {NID_authority_key_identifier, "keyid"}};
  std::vector<std::string> usages;
  if (subject.is_client) {
    usages.emplace_back("clientAuth");
  }
  if (!subject.hosts.empty()) {
    usages.emplace_back("serverAuth");
    const auto append_name = [](std::string* output, const std::string& host) {
      *output += (OctetString(a2i_IPADDRESS(host.c_str())) ? "IP:" : "DNS:") + host;
    };
    extensions.emplace_back(NID_subject_alt_name, absl::StrJoin(subject.hosts, ",", append_name));
  }
  extensions.emplace_back(NID_ext_key_usage, absl::StrJoin(usages, ","));
  return extensions;
}

}  // namespace

std::string generate_private_key() {
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const Bio output(BIO_new(BIO_s_mem()));
  CATENA_CHECK(key && PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0,
                                               nullptr, nullptr) == 1,
               "cannot generate a P-256 key");
  return get_text(output);
}

Result<std::string> create_authority_certificate(const std::string& common_name,
                                                 const std::string& private_key) {
  CATENA_ASSIGN_OR_RETURN(const Key key, parse_key(private_key, common_name));
  return sign_certificate(common_name, key.get(),
                          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                           {NID_key_usage, "critical,keyCertSign,cRLSign"},
                           {NID_subject_key_identifier, "hash"}},
                          nullptr, key.get());
}

Result<std::string> issue_certificate(const CertificateAuthority& authority,
                                      const CertificateSubject& subject,
                                      const std::string& private_key) {
  CATENA_ASSIGN_OR_RETURN(const Key key, parse_key(private_key, subject.common_name));
  CATENA_ASSIGN_OR_RETURN(const Key issuer_key, parse_key(authority.private_key, "the CA"));
  const Certificate issuer(
      PEM_read_bio_X509(make_reader(authority.certificate).get(), nullptr, nullptr, nullptr));
  if (!issuer) {
    return make_error(ErrorCode::kCorruption, "the certificate of the CA is not valid PEM");
  }
  return sign_certificate(subject.common_name, key.get(), make_leaf_extensions(subject),
                          issuer.get(), issuer_key.get());
}

}  // namespace catena
