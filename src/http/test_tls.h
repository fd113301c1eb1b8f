#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/file.h"
#include "deploy/certificates.h"
#include "http/message.h"

namespace catena {

// A temporary directory with a new CA and a server and client certificate for `host`.
class TestTls {
 public:
  explicit TestTls(const std::string& host = "127.0.0.1") {
    std::string pattern = std::filesystem::temp_directory_path() / "catena-tls-XXXXXX";
    directory_ = mkdtemp(pattern.data());
    CertificateAuthority authority{.private_key = generate_private_key()};
    authority.certificate = create_authority_certificate("test CA", authority.private_key).value();
    const std::string key = generate_private_key();
    files_ = {add_file("ca.pem", authority.certificate),
              add_file("certificate.pem",
                       issue_certificate(authority, {"config-1", {host}, true}, key).value()),
              add_file("key.pem", key)};
  }
  TestTls(const TestTls&) = delete;
  TestTls& operator=(const TestTls&) = delete;
  ~TestTls() { std::filesystem::remove_all(directory_); }

  [[nodiscard]] std::filesystem::path add_file(const char* name, const std::string& content) const {
    write_file(directory_ / name, content, kSecretFileMode).value();
    return directory_ / name;
  }

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] const TlsFiles& get_files() const { return files_; }

 private:
  std::filesystem::path directory_;
  TlsFiles files_;
};

}  // namespace catena
