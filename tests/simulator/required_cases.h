inline constexpr const char* kRequiredCases[]{"runs"};
