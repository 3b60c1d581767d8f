#include "core/fabric/mapped/direct_writer.h"

#include <csignal>

#include "core/base/errors.h"
#include "core/fabric/mapped/revocation.h"

namespace rackpool {
namespace {

class DirectWriter final : public PoolWriter {
 public:
  DirectWriter(std::unique_ptr<PoolMapping> mapping, Incarnation incarnation,
               std::shared_ptr<PoolMapping> port_mapping)
      : port_mapping_(std::move(port_mapping)),
        mapping_(std::move(mapping)),
        device_(mapping_->get_device()),
        thread_table_(mapping_->get_thread_table(get_node_id(incarnation))),
        incarnation_(incarnation) {}

  [[nodiscard]] PoolMapping& get_mapping() const override { return *mapping_; }
  [[nodiscard]] bool is_in_process() const override { return true; }

  [[nodiscard]] Status prepare_attach() override {
    return mapping_->modify_switch_state<ThreadTable>(
        thread_table_, [](ThreadTable& table) { return prepare_for_revocation(table, getpid()); });
  }

  [[nodiscard]] Status attach(std::uint64_t first_record_word) override {
    RACKPOOL_TRY(device_.attach(get_node_id(incarnation_), first_record_word));
    mapping_->bind_to(incarnation_);
    return {};
  }

  void register_thread() override {
    bool is_registered = false;
    const auto add_thread = [&](ThreadTable& table) {
      is_registered = register_for_revocation(table, incarnation_, gettid());
      return Status();
    };
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGURG);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    if (!mapping_->modify_switch_state<ThreadTable>(thread_table_, add_thread) || !is_registered)
      device_.detach(incarnation_);
  }

  void execute(std::span<WordOperation> operations) override {
    for (WordOperation& operation : operations) {
      device_.is_permission_change(operation) ? mapping_->change_permission(operation)
                                              : device_.execute(incarnation_, operation);
    }
  }

  void write_lines(std::span<const LineWrite> writes) override {
    for (const LineWrite& write : writes) device_.write_lines(incarnation_, write);
  }

  void record_progress() override { mapping_->record_progress(); }

  void detach(Incarnation incarnation) override {
    if (mapping_->is_bound_port_attached()) device_.detach(incarnation);
  }

  void begin_revocations(std::span<const Incarnation> incarnations) override {
    for (const Incarnation incarnation : incarnations) {
      if (mapping_->is_bound_port_attached()) device_.begin_revocation(incarnation);
    }
  }

  void finish_revocations(std::span<const Incarnation> incarnations) override {
    for (const Incarnation incarnation : incarnations)
      port_mapping_->get_device().finish_revocation(incarnation);
  }

  void release_file() override { mapping_->release_file(); }

 private:
  std::shared_ptr<PoolMapping> port_mapping_;
  std::unique_ptr<PoolMapping> mapping_;
  const Device& device_;
  ThreadTable& thread_table_;
  Incarnation incarnation_;
};

}  // namespace

Result<std::unique_ptr<PoolWriter>> create_direct_writer(
    const PoolFile& file, Incarnation incarnation, std::shared_ptr<PoolMapping> port_mapping) {
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::node));
  return std::make_unique<DirectWriter>(std::move(mapping), incarnation, std::move(port_mapping));
}

}  // namespace rackpool
