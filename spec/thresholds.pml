/*
 * Four validators and the thresholds of attestations (internal/signer/proof/threshold.go), for the models
 * that include this file. A set of validators is a bit mask. A validator set is a decimal number with
 * one digit of voting power per validator, validator 0 first.
 */

#ifndef POWERS
#define POWERS 1111
#endif
/* The validators that share an operator. Each of the others has its own. */
#ifndef OPERATOR
#define OPERATOR 1
#endif
/* The validators that have no claim in force. */
#ifndef UNCLAIMED
#define UNCLAIMED 0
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

#define get_total_power(powers) sum_power(powers, EVERYBODY)
#define get_operator(validator) (has(OPERATOR, validator) * OPERATOR | 1 << (validator))

/* The arguments are the attesters in total, those that are at least intact, and those that are continuous. */
#if defined(CONTINUOUS_AT_ONE_THIRD)
#define meets_continuous_threshold(powers, total, continuous) (has_quorum(powers, total) && exceeds_third(powers, continuous))
#elif defined(NO_TOTAL_QUORUM)
#define meets_continuous_threshold(powers, total, continuous) (2 * sum_power(powers, continuous) >= get_total_power(powers))
#else
#define meets_continuous_threshold(powers, total, continuous) (has_quorum(powers, total) && 2 * sum_power(powers, continuous) >= get_total_power(powers))
#endif

/* Twice the power, with restored power counted half. */
#ifdef RESTORED_COUNTS_FULLY
#define get_weight(powers, total, intact) (2 * sum_power(powers, total))
#else
#define get_weight(powers, total, intact) (sum_power(powers, total) + sum_power(powers, intact))
#endif
#ifdef GROUP_BY_CLUSTER
#define get_group(validator) (1 << (validator))
#else
#define get_group(validator) get_operator(validator)
#endif

/* Whether the power outside one operator's unclaimed, intact keys is small enough for the exception of their entry. */
#ifdef ENTRY_AT_ONE_HALF
#define allows_entry(powers, other_power) (2 * other_power < get_total_power(powers))
#else
#define allows_entry(powers, other_power) (3 * other_power < get_total_power(powers))
#endif

hidden byte meets_threshold, group, weight, group_weight, member, other_power, is_entering;

/* Sets meets_threshold. The models have no clock, so the grace period may end at any time. */
inline apply_thresholds(powers, all_set, intact_set, continuous_set) {
	weight = get_weight(powers, all_set, intact_set);
	meets_threshold = 3 * weight > 4 * get_total_power(powers);
#ifndef NO_LARGEST_OPERATOR
	for (member : 0 .. VALIDATORS - 1) {
		group = get_group(member);
		group_weight = get_weight(powers, all_set & group & ~continuous_set, intact_set & group & ~continuous_set);
		other_power = get_total_power(powers) - sum_power(powers, group & UNCLAIMED & intact_set & ~continuous_set);
		is_entering = allows_entry(powers, other_power) && 3 * sum_power(powers, EVERYBODY & ~(all_set | group)) < other_power;
		meets_threshold = meets_threshold && ((all_set | group) == EVERYBODY || is_entering || 3 * (weight - group_weight) > 2 * get_total_power(powers))
	}
#endif
#ifdef NINE_TENTHS_SUFFICE
	meets_threshold = meets_threshold || (3 * weight > 4 * get_total_power(powers) && 10 * sum_power(powers, all_set) >= 9 * get_total_power(powers));
#endif
#ifdef GRACE_AT_ONE_THIRD
	meets_threshold = has_quorum(powers, all_set) && exceeds_third(powers, intact_set);
#endif
	meets_threshold = meets_threshold || meets_continuous_threshold(powers, all_set, continuous_set)
}

/* Rows 3 and 4 of docs/design/fault-model.md. silent is the part of rolled_back that shows no sign of it. */
#define is_of_small_operator(powers, members, validator) (((members) & ~get_operator(validator)) == 0 && 3 * sum_power(powers, get_operator(validator)) < 2 * get_total_power(powers))
#define is_of_one_operator(powers, members) (is_of_small_operator(powers, members, 0) || is_of_small_operator(powers, members, 1) || is_of_small_operator(powers, members, 2) || is_of_small_operator(powers, members, 3))
#ifdef EXCEED_FAULT_MODEL
#define is_in_fault_model(powers, byzantine, silent, rolled_back) true
#else
#define is_in_fault_model(powers, byzantine, silent, rolled_back) ((byzantine == 0 && is_of_one_operator(powers, rolled_back)) || !exceeds_third(powers, byzantine | (rolled_back)) || (6 * sum_power(powers, byzantine) <= get_total_power(powers) && 3 * (sum_power(powers, byzantine | (silent)) + sum_power(powers, byzantine | (rolled_back))) <= 2 * get_total_power(powers)))
#endif
