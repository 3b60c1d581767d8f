#include "core/fabric/transport/tcp/credentials.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <memory>

#include "core/base/errors.h"
#include "core/base/process_local.h"
#include "core/base/runtime.h"

namespace rackpool {
namespace {

template <typename T, auto kFree>
using OpenSslPointer = std::unique_ptr<T, std::integral_constant<decltype(kFree), kFree>>;

struct Identity {
  OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key{EVP_EC_gen("P-256")};
  OpenSslPointer<X509, X509_free> certificate{X509_new()};
};

struct Extension {
  int id;
  const char* value;
};

tl::unexpected<Error> make_openssl_error(const std::string& operation) {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  return make_error(ErrorCode::io_error,
                    concatenate("cannot ", operation, ": ", reason ? reason : "OpenSSL failed"));
}

// Certificates never expire, so that a node with a wrong clock can connect.
bool describe_certificate(X509* certificate, EVP_PKEY* key, const std::string& name) {
  return X509_set_version(certificate, X509_VERSION_3) &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate),
                                 get_system_runtime().get_random() >> 1) &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                    0) &&
         X509_set_pubkey(certificate, key);
}

// Self-signed if `issuer` is null. `identity` provides the key.
Result<Identity> create_identity(const std::string& name, const Identity* issuer,
                                 std::initializer_list<Extension> extensions,
                                 Identity identity = {}) {
  X509* const certificate = identity.certificate.get();
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  bool is_valid =
      identity.key && certificate != nullptr &&
      describe_certificate(certificate, identity.key.get(), name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get()));
  for (const auto& [id, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, nullptr, id, value));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  if (!is_valid || X509_sign(certificate, signer.key.get(), EVP_sha256()) <= 0) {
    return make_openssl_error("create the certificate of " + name);
  }
  return identity;
}

Status write_identity(const std::filesystem::path& path, const Identity& identity,
                      bool should_include_key) {
  const auto file = ProcessLocalDescriptor::open(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file) return make_system_error(concatenate("cannot create ", path));
  const OpenSslPointer<BIO, BIO_free_all> output(BIO_new_fd(file.get(), BIO_NOCLOSE));
  if (!output || !PEM_write_bio_X509(output.get(), identity.certificate.get()) ||
      (should_include_key && !PEM_write_bio_PrivateKey(output.get(), identity.key.get(), nullptr,
                                                       nullptr, 0, nullptr, nullptr)) ||
      fsync(file.get()) != 0) {
    return make_system_error(concatenate("cannot write ", path));
  }
  return {};
}

}  // namespace

Status create_credentials(const std::filesystem::path& directory) {
  std::error_code error;
  for (const char* name : {kAuthorityFileName, kPoolIdentityFileName, kNodeIdentityFileName}) {
    if (std::filesystem::exists(directory / name, error)) {
      return make_error(ErrorCode::conflict, concatenate(directory / name, " already exists"));
    }
  }
  if (std::filesystem::create_directories(directory, error)) {
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all, error);
  }
  if (error) {
    return make_error(ErrorCode::io_error,
                      concatenate("cannot create ", directory, ": ", error.message()));
  }
  RACKPOOL_ASSIGN(authority, create_identity("RackPool authority", nullptr,
                                             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                              {NID_key_usage, "critical,keyCertSign"}}));
  RACKPOOL_ASSIGN(pool, create_identity("RackPool pool process", &authority,
                                        {{NID_ext_key_usage, "critical,serverAuth"}}));
  RACKPOOL_ASSIGN(node, create_identity("RackPool node", &authority,
                                        {{NID_ext_key_usage, "critical,clientAuth"}}));
  RACKPOOL_TRY(write_identity(directory / kAuthorityFileName, authority, false));
  RACKPOOL_TRY(write_identity(directory / kPoolIdentityFileName, pool, true));
  return write_identity(directory / kNodeIdentityFileName, node, true);
}

Status derive_etcd_credentials(const std::filesystem::path& credentials_directory,
                               const std::string& host,
                               const std::filesystem::path& output_directory) {
  const std::filesystem::path path = credentials_directory / kPoolIdentityFileName;
  const OpenSslPointer<BIO, BIO_free_all> input(BIO_new_file(path.c_str(), "re"));
  Identity pool;
  pool.key.reset(input ? PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, nullptr) : nullptr);
  if (!pool.key) return make_openssl_error(concatenate("load the key in ", path));
  RACKPOOL_ASSIGN(authority, create_identity("RackPool etcd authority", nullptr,
                                             {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                              {NID_key_usage, "critical,keyCertSign"}},
                                             std::move(pool)));
  const std::string name = host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
  const OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(
      a2i_IPADDRESS(name.c_str()));
  const std::string alternative_name = (address ? "IP:" : "DNS:") + name;
  RACKPOOL_ASSIGN(member, create_identity("RackPool etcd member", &authority,
                                          {{NID_ext_key_usage, "critical,serverAuth,clientAuth"},
                                           {NID_subject_alt_name, alternative_name.c_str()}}));
  for (const char* file_name : {kAuthorityFileName, kEtcdIdentityFileName})
    ::unlink((output_directory / file_name).c_str());
  RACKPOOL_TRY(write_identity(output_directory / kAuthorityFileName, authority, false));
  return write_identity(output_directory / kEtcdIdentityFileName, member, true);
}

}  // namespace rackpool
