// rackpool optimize.

#include <csignal>
#include <iostream>

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"
#include "services/image/format/erofs_format.h"
#include "services/registry/text.h"
#include "services/support/process.h"
#include "tools/cli/container_arguments.h"
#include "tools/cli/forwarded_commands.h"
#include "tools/cli/image_request.h"
#include "tools/optimize/index_publisher.h"

namespace rackpool::optimize {
namespace {

class OptimizeCommand : public cli::Command {
 public:
  void add_options(CLI::App& parser) override {
    request_.add_options(parser);
    parser.add_option("--signing-key", key_file_, "An Ed25519 or ECDSA P-256 private key")
        ->type_name("PEM")
        ->required();
    parser
        .add_option("--config", settings_file_,
                    "Take the [registry] settings from this file (default: the node's)")
        ->type_name("FILE");
    cli::add_duration_option(parser, "--idle-timeout", recording_.idle_timeout,
                             "End the recording after this long without a new read (default: 5s)");
    cli::add_duration_option(parser, "--max-duration", recording_.max_duration,
                             "End the recording this long after its first read (default: 60s)");
    container_.add_options(parser);
    parser.footer(
        "The arguments after -- replace the image's command, and follow its entrypoint.\n"
        "It needs root, but no rack. The image and its digest do not change.");
  }

  [[nodiscard]] bool accepts_trailing_arguments() const override { return true; }

  Result<int> run_command(const cli::GlobalOptions& options) override {
    RACKPOOL_ASSIGN(key, load_key());
    RACKPOOL_ASSIGN(reference, request_.parse_reference());
    RACKPOOL_ASSIGN(keychain, request_.load_keychain(reference));
    RACKPOOL_ASSIGN(settings, load_settings(options));
    RACKPOOL_TRY(container_.check_arguments());
    if (recording_.idle_timeout <= Duration{} || recording_.max_duration <= Duration{})
      return make_error(ErrorCode::invalid_argument,
                        "--idle-timeout and --max-duration must be positive");
    ::signal(SIGPIPE, SIG_IGN);
    raise_descriptor_limit();

    registry::Client client(settings.registry);
    registry::Uploader uploader(settings.registry, reference.repository, keychain);
    RACKPOOL_ASSIGN(resolved, client.resolve_image(reference, keychain));
    if (resolved.layers.empty())
      return make_error(ErrorCode::invalid_argument, "the image has no layers");
    if (resolved.is_model)
      return make_error(ErrorCode::invalid_argument, "a model artifact has no start to record");
    RACKPOOL_TRY(uploader.check_push_access());
    report_step(concatenate("downloading ", resolved.layers.size(), " layers"));
    LocalImage image;
    RACKPOOL_TRY(image.load_layers(client, keychain, resolved));

    report_step("recording a start");
    RACKPOOL_ASSIGN(start, record_start(image,
                                        container_.build_options(resolved.runtime_config,
                                                                 options.trailing_arguments),
                                        recording_));
    const std::uint64_t read_bytes = mount::count_blocks(start.ranges) * image::erofs::kBlockBytes;
    report_step(concatenate("pushing the index of a start that read ", format_size(read_bytes)));
    // Without the list, the earlier indexes stay listed beside the new one.
    const auto referrers =
        client
            .list_referrers(reference.repository, keychain, resolved.manifest_digest,
                            image::kStartIndexArtifactType)
            .value_or(std::vector<registry::Referrer>());
    RACKPOOL_ASSIGN(index, publish_start_index({resolved, image, start, key, referrers}, uploader));
    const image::StartIndexStatement& statement = index.statement;
    report_step(concatenate("tables ", format_size(statement.tables.size), ", start pack ",
                            format_size(statement.pack.size), ", inflate windows ",
                            format_size(statement.windows.size), ", tar headers ",
                            format_size(statement.headers.size)));
    std::cout << registry::Reference{reference.repository, "", index.referrer_digest}
                     .format_for_commands()
              << '\n';
    return 0;
  }

 private:
  [[nodiscard]] Result<image::SigningKey> load_key() const {
    return registry::read_text_file(key_file_)
        .and_then(image::SigningKey::parse)
        .map_error([&](const Error& error) {
          return Error{error.code, concatenate("--signing-key ", registry::quote_text(key_file_),
                                               ": ", error.message)};
        });
  }

  [[nodiscard]] Result<daemon::Settings> load_settings(const cli::GlobalOptions& options) const {
    if (!settings_file_.empty()) return daemon::load_settings(settings_file_);
    const auto path =
        daemon::RackLayout{options.rack_directory}.get_node(options.node_id).get_settings_file();
    return ::access(path.c_str(), R_OK) == 0 ? daemon::load_settings(path) : daemon::Settings();
  }

  void report_step(const std::string& text) const {
    if (!request_.is_quiet()) std::cerr << text + '\n';
  }

  cli::ImageRequest request_;
  cli::ContainerArguments container_;
  std::string key_file_;
  std::string settings_file_;
  RecordingOptions recording_;
};

const cli::CommandRegistration<OptimizeCommand> registration("optimize", cli::CommandGroup::images,
                                                             cli::kOptimizeDescription);

}  // namespace
}  // namespace rackpool::optimize
