/*
 * Four validators and the thresholds of attestations (internal/signer/session/tally.go), for the models
 * that include this file. A set of validators is a bit mask. A validator set is a decimal number with
 * one digit of voting power per validator, validator 0 first.
 */

#ifndef POWERS
#define POWERS 1111
#endif
#define VALIDATORS 4
#define EVERYBODY 15

#define RESTORED 1
#define INTACT 2
#define CONTINUOUS 3

#define has(members, validator) (((members) >> (validator)) & 1)
#define select_validators(condition) ((condition(0)) | (condition(1)) << 1 | (condition(2)) << 2 | (condition(3)) << 3)
#define get_maximum(a, b) ((a) > (b) -> (a) : (b))

#define sum_power(powers, members) (has(members, 0) * (powers / 1000) + has(members, 1) * (powers / 100 % 10) + has(members, 2) * (powers / 10 % 10) + has(members, 3) * (powers % 10))
#define has_quorum(powers, members) (3 * sum_power(powers, members) > 2 * sum_power(powers, EVERYBODY))
#define exceeds_third(powers, members) (3 * sum_power(powers, members) > sum_power(powers, EVERYBODY))
#define is_below_third(powers, members) (3 * sum_power(powers, members) < sum_power(powers, EVERYBODY))

/* The attesters in total, those that are at least intact, and those that are continuous. */
#if defined(NO_CONTINUOUS_THIRD)
#define has_continuous_third(powers, total, continuous) has_quorum(powers, total)
#elif defined(NO_TOTAL_QUORUM)
#define has_continuous_third(powers, total, continuous) exceeds_third(powers, continuous)
#else
#define has_continuous_third(powers, total, continuous) (has_quorum(powers, total) && exceeds_third(powers, continuous))
#endif
#ifdef GRACE_AT_ONE_THIRD
#define has_intact_quorum(powers, total, intact) (has_quorum(powers, total) && exceeds_third(powers, intact))
#else
#define has_intact_quorum(powers, total, intact) has_quorum(powers, intact)
#endif

/* Row 3 of docs/fault-model.md: a + b < 1/3, or b = 0 with any a. */
#ifdef EXCEED_FAULT_MODEL
#define is_in_fault_model(powers, byzantine, rolled_back) is_below_third(powers, byzantine)
#else
#define is_in_fault_model(powers, byzantine, rolled_back) (byzantine == 0 || is_below_third(powers, byzantine | rolled_back))
#endif
/* The models have no clock. Where silent rollbacks and b reach 1/3, the fault model assumes that some
 * validator reveals them within the grace period, so the intact quorum is not available. */
#ifdef NO_GRACE_PERIOD
#define may_end_grace_period(powers, byzantine, silent) true
#else
#define may_end_grace_period(powers, byzantine, silent) is_below_third(powers, byzantine | silent)
#endif
