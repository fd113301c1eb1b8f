#pragma once

#include <string>
#include <vector>

#include "base/error.h"

// X.509 keys and certificates, all as PEM text.
namespace catena {

struct CertificateAuthority {
  std::string certificate;
  std::string private_key;
};

struct CertificateSubject {
  std::string common_name;
  std::vector<std::string> hosts;  // IP addresses and DNS names under which it may be a server.
  bool is_client = false;
};

// Returns a new P-256 key.
std::string generate_private_key();
Result<std::string> create_authority_certificate(const std::string& common_name,
                                                 const std::string& private_key);
Result<std::string> issue_certificate(const CertificateAuthority& authority,
                                      const CertificateSubject& subject,
                                      const std::string& private_key);

}  // namespace catena
