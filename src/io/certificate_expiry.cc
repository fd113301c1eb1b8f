#include "io/certificate_expiry.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>
#include <memory>

namespace catena {

double find_certificate_expiry(const std::string& text) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> reader(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  double earliest_time = 0;
  while (X509* certificate = PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr)) {
    if (std::tm fields{}; ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields) == 1) {
      const auto time = static_cast<double>(timegm(&fields));
      earliest_time = earliest_time == 0 ? time : std::min(earliest_time, time);
    }
    X509_free(certificate);
  }
  ERR_clear_error();  // The end of the text is reported as an error.
  return earliest_time;
}

}  // namespace catena
